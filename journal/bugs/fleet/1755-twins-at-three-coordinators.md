# Bug 1755: a twin that reached two coordinators was counted

**How it showed.** One twin dialled two of three coordinators, and the other the third. For up to 42 s at a time, the first was in exact answers.

**Found by** a model testing the operator's tools.

**Cause.** One coordinator's poll revived the twin's epoch before its sibling saw that it had been ended.

**Fix.** An epoch whose version has risen by two between two replies has been ended and revived, and shows a twin too.

**Test.** `fleet.TestAnEpochThatOthersHaveEndedAndRevivedShowsATwin`.

**Cost, and what is left.** A mark that is saved late, with two restarts that only its coordinator saw, can keep a lone branch out for 15 s.
