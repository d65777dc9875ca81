# Bug 221: a branch that fills its own way up seemed silent

**How it showed.** In three of about 15,000 random fleets, `TestPromises` found a healthy branch `unreachable` for a second or two, after every fault had been mended.
Each had two coordinators, and a way up of 32 to 48 Kb/s, far below the slowest that Treetop is made for.

**Found by** `TestPromises`.

**Cause.** A test, or a reply sent before the rate had fallen, put seconds of packets in the router's queue. The coordinator that they went to took them as a sign of life.
The other saw nothing while its own answers waited behind them. With a queue of 5 s, a healthy call was silent for up to 5.9 s.

**Fix.** While a connection sends a test, or a long message on a link that is untested or falling behind, the branch follows every 2.7 KB with a small packet to each other coordinator.
One that it has not heard for 3 s gets none, so a cut of the way down still counts as silence. At 48 and 64 Kb/s the longest silence is now usually 1.3 s.

Two causes were left. Handshakes had no escort, and two of them fill 32 Kb/s for 2.3 s, where the scheduler allows 2.1 s. They now have one, on a link that is untested or below 128 Kb/s.
And a queue that overflows dropped the escorts, because each came just after a long packet. An escort now goes before its packet, and before every packet of a message while there are signs of a queue.

These are the longest silences in 200 runs of each, or 40 at 24 Kb/s, behind a queue of 5 s:

| Way up, Kb/s | 24 | 32 | 36 | 40 | 48 | 64 |
| --- | --- | --- | --- | --- | --- | --- |
| Replies of 50 bytes | 1.5 s | 1.4 s | 0.9 s | 1.2 s | 0.6 s | 0.6 s |
| 3 KB | **2.8 s** | 2.0 s | 1.4 s | 1.2 s | 1.0 s | 0.8 s |
| 30 KB | **4.3 s** | **2.2 s** | 1.9 s | 1.8 s | 1.2 s | 0.9 s |

That left it open at 32 Kb/s and below, a quarter of the slowest link that Treetop is made for. At 32 Kb/s it showed in 9 runs of 200.
We tried an escort before every packet of tests and handshakes too. That left 3.3 s at 24 Kb/s, and made 32 Kb/s worse, since the escorts themselves fill the queue.
After such an overflow the link was also rated at 10 Kb/s, where the share allows each of two coordinators a status only every 2.3 s. No escort can mend all rates: at 4 Kb/s, one full packet takes 2.5 s.

So a call's silence now leaves out the time by which four packets take longer at the way up's known rate than at 128 Kb/s. While the first test may be under way, that rate is taken to be 8 Kb/s.

**Test.** `TestAFullWayUpIsSilenceToNeitherCoordinator`, `TestHandshakesThatFillTheWayUpAreNotSilence`, `TestAWayUpThatOverflowsIsNotSilence`, and `TestAWayUpOfAFifthOfTheSlowestIsNotSilence`.

**Cost.** About 2% more bytes for each other coordinator at those times, and 5% while there are signs of a queue. A cut of the way down can be noticed up to 3 s later then. A branch that dies during its first test, or on a link of 8 Kb/s, holds a question 4.8 s longer.
