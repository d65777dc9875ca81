# Bug 560: an answer named an old version of a roster that had been changed back

**How it showed.** A coordinator was paused for 2 s, while another confirmed version 4 of the roster and then version 5, which said the same as version 3.
It woke to questions, and eight of its answers had `roster_version` 3. They were about the right branches, since the two rosters were the same.

**Found by** the sequence `missed-change`, when `TestFleetKeepsItsPromisesInEachSequence` was run on a busy machine.

**Cause.** A question that does not wait for etcd is refused if the ledger then gets news. Here a branch's stamp came first, and the ledger took the later number for its own roster without calling that news.
etcd then had nothing new to tell, which seemed to prove that the question had begun on the newest roster.

**Fix.** Taking a later number from a stamp is news.

**Test.** `roster.TestALaterVersionOfTheSameRosterIsNews` always fails without it. `e2e.TestAQuestionNamesNoOldVersionOfARosterThatWasChangedBack` gave the old version in one run of three.

**Cost.** Such a question gets 503, as it does after any other change that it has missed. One for which etcd was read is answered as before.

**Tests that are gone.** Commit `88096316` took out `TestALaterVersionOfTheSameRosterIsNews`.
