# Bug 513: a standing `last` just over the retention stopped the start at some hours

**How it showed.** With `--retention 168h` and a standing question with `last=180h`, the coordinator started at 15:00 UTC, and refused to at 03:00. So a plain restart could need a person.

**Found by** a lead of an earlier tester. Another reproduced it with real processes, and also wrote the fix.

**Cause.** The start checked the window against what the fleet keeps, which begins at a whole hour or day. [Bug 57](057-aged-standing-question.md) had spared only `since` and `until`.

**Fix.** The start checks only the form of `last`. A window that the fleet does not keep fails when it is asked.

**Test.** `e2e.TestAStandingWindowLongerThanTheRetentionDoesNotStopTheStart`.

**Cost.** A `last` that is far too long no longer stops the start. The question shows the error, and its `up` is 0.
