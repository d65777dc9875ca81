# Bug 3712: a restart forgot the test that was under way

**How it showed.** With `-links 1500`, link 1138 of `TestAwkwardLinksKeepTheirShareThroughTakeoversAndRestarts` carried 55% ([3682](3682-a-restart-raised-a-rate.md)). We had suspected its long queue.

**Cause.** Its branch restarted 0.7 s into its first long test. A test is paid for when it ends, so the note for the next process had none of the 54 KB that the link had taken. The coordinator knew only what had arrived.
If both restart, it is worse: 62% behind a queue of 3 s, and **73% behind a bucket of 64 KB**.

**Fix.** The note counts a test that is under way, at the most that one is taken to cost. The price is that such a restart leaves a slow link little room for 20 s, the more so since the coordinator may tell of the same bytes in another second.

**Test.** `protocol.TestARestartInTheMiddleOfTheFirstTestKeepsToTheShare`.

**What is left.** The note is written twice a second, so a kill in the first half second of a test can still be missed.

With `-links 6000`, six links passed their share before, by up to 60.1%, and five do now, by up to 55.4%. Links 1138 and 4641 are mended, and 789 is new.
Four of the five have 128 Kb/s, a bucket of 55 KB or more **and** a queue of 3 s. In the two that we traced, a long test takes 120 to 139 KB where it is taken to cost 88, and the one that follows the restart begins with too little room.
The fifth, 5160, carries 50.6% through a takeover, as before, and was not traced.
