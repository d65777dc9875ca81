# Bug 506: a rotation emptied the standing answers for a whole turn

**How it showed.** After a planned rotation, each standing answer was incomplete and had no items for 56 s, though other questions were exact again after 4 s. No answer was wrong.

**Found by** the tester of the fix of [bug 480](480-a-standing-answer-outlived-a-revocation.md), with real processes. That tester also wrote this fix.

**Cause.** That fix asked again at once, just while all branches were renewing, and kept the answer until the next turn.

**Fix.** After a change of the rules, an asking that fails or misses more branches than before is repeated after 2, 4, 8 s and so on, up to the length of a turn. Answers were exact again 3 to 7 s after a rotation.

**Test.** `e2e.TestAStandingQuestionThatWasAskedTooSoonAfterAChangeIsAskedAgain`.

**Cost.** With a turn of a minute, up to five more askings of each standing question after a change.
