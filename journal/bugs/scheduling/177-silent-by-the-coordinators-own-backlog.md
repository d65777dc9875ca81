# Bug 177: a coordinator's own backlog made branches silent

**How it showed.** In about one of 1,000 random fleets, `TestPromises` found healthy branches `unreachable` after every fault had been mended. The links were perfect, and the coordinator's cores were over 20 times slower than usual.

**Found by** `TestPromises`, on random fleets.

**Cause.** Its packets waited seconds for a core. A probe counted from when it was handed over, and 26 of them take under 2 s. So they had all been counted before the first had left.

**Fix.** The port measures how long packets wait for its writer and its readers. No probe follows another until that time has passed, and it is left out of a call's silence.

The simulation had a fault too. A packet that waited for one coordinator's core already held its place on the line, and so held up the other coordinator's.

**Tests.** `sim.TestACoordinatorsOwnBacklogMakesNoBranchSilent`, `udp.TestAPortSaysHowLongItsPacketsWait`. The bug has not been seen in a real coordinator.

**Cost.** While the port is behind, as under a flood, a branch that has really gone is noticed later: at worst when its connection ends, after 20 s. A backlog of that length is [bug 222](222-a-starved-coordinator.md).
