# Bug 221 (open): a branch that fills its own way up seems silent

**How it showed.** In one of 8,000 random fleets, `TestPromises` found a healthy branch `unreachable` for under a second, 11 s after every fault had been mended.

**Cause.** Its way up had 32 Kb/s, a quarter of the slowest that Treetop is made for. It sent at about 128 Kb/s, which is what a link is assumed to have if a fault has spoilt its test.
Its acknowledgements then waited in the router's queue for about 5 s. The coordinator's probes are spaced for the assumed rate, so all of them had gone by then.

**What was tried.** Nothing. The branch's packets keep coming meanwhile, but so they do when only the way down is cut, which must count as silence.

**Test.** `sim.TestABranchThatFillsItsOwnWayUpIsNotSilent`, marked as expected to fail. It is one seed, so a change of timing may hide the bug. The answer is marked incomplete, and its bounds hold.
