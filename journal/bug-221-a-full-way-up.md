# Bug 221 (open): a branch that fills its own way up seems silent

**How it showed.** In three of about 15,000 random fleets (seeds 212256, 231643 and 233024), `TestPromises` found a healthy branch `unreachable` for a second or two, after every fault had been mended.

**Cause.** Each had two coordinators, and a way up of 32 to 48 Kb/s, far below the slowest that Treetop is made for. The first branch was seen to send at about 128 Kb/s, which is what a link is assumed to have.
In the other two the queue filled a minute after the start, when a link's test is repeated; their packets were not traced. The acknowledgements waited seconds in the router's queue, and all probes had gone by then.

**What was tried.** Nothing. The branch's packets keep coming meanwhile, but so they do when only the way down is cut, which must count as silence.

**Test.** `sim.TestABranchThatFillsItsOwnWayUpIsNotSilent`, marked as expected to fail. It is one seed, so a change of timing may hide the bug. The answer is marked incomplete, and its bounds hold.
