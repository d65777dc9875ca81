# Bug 221: a branch that fills its own way up seemed silent (partly open)

**How it showed.** In three of about 15,000 random fleets, `TestPromises` found a healthy branch `unreachable` for a second or two, after every fault had been mended.
Each had two coordinators, and a way up of 32 to 48 Kb/s, far below the slowest that Treetop is made for.

**Cause.** A test, or a reply sent before the rate had fallen, put seconds of packets in the router's queue. The coordinator that they went to took them as a sign of life.
The other saw nothing while its own answers waited behind them. With a queue of 5 s, a healthy call was silent for up to 5.9 s.

**Fix.** While a connection sends a test, or a long message on a link that is untested or falling behind, the branch follows every 2.7 KB with a small packet to each other coordinator.
One that it has not heard for 3 s gets none, so a cut of the way down still counts as silence. At 48 and 64 Kb/s the longest silence is now usually 1.3 s.

**Still open.** Handshakes have no such escort. Two of them fill 32 Kb/s for so long that a first call is silent for 2.3 s, where the scheduler allows 2.1 s. At 48 Kb/s with replies of 30 KB, one run in 25 also had 2.2 s, which was not traced. The answer is marked incomplete, and its bounds hold.

**Test.** `TestAFullWayUpIsSilenceToNeitherCoordinator`, and the marked `TestHandshakesThatFillTheWayUpAreNotSilence`.

**Cost.** About 2% more bytes for each other coordinator, at those times only. A cut of the way down can be noticed up to 3 s later then.
