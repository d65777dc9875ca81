# Bug 306: a branch that restarted with its coordinator tested its link in a full window

**How it showed.** A busy branch and its coordinator were killed and started again at once. The way up then carried up to 61% of 192 Kb/s for 20 s, and 58% of 128 Kb/s. No answer was wrong.

**Found by** trying to break the fix of [bug 122](122-quick-restarts.md), with real processes behind a shaping relay.

**Cause.** Only a coordinator's history put the first test off, or stood for it. A coordinator that has restarted has no history.

**Fix.** The file `traffic` now serves as that history does. It has the usual rate and the roster's rate under which that was found. A branch that restarts within 20 s of its last note takes that rate and makes no first test.
If the file has traffic but no such rate, the test waits for 20 s. The file is also written when the rate changes, and from a second before a long test until its end.
The same runs now take at most 46%, with one coordinator or two.

We first tried only putting the test off. That kept to the share, but left each link 128 Kb/s for 20 s, most of it booked for the test.
These are the seconds until the first exact answer, in one run each, when both ends restart 14 s after their start and the branch has 2,000 keys:

| Link | Before | Test put off | Rate kept |
| --- | --- | --- | --- |
| 256 Kb/s | 5 | 11 | 2 |
| 512 Kb/s | 3 | 11 | 2 |
| 128 Kb/s, with 512 in the roster | 13 | 23 | 11 |

**Test.** `protocol.TestARestartTogetherWithTheCoordinatorKeepsToTheShare`, which took up to 65% without the fix, `protocol.TestALinkKeepsItsRateWhenBothEndsRestart` and `TestAnIdleLinksTestsAreNoted`.

**Cost.** The test is still put off if the file has no rate: before the first test has ended, after a fall, after a change of the roster's rate, or if an earlier build wrote it. That was already so when the branch restarted alone.
When both ends restarted 1.5 s after their start, a branch of 2,000 keys on 256 to 2,000 Kb/s was in exact answers after 22 to 26 s, where it took 3 to 11 s. One of 40 keys took 3 s, as before.
The file has 280 bytes, where it had 264.
