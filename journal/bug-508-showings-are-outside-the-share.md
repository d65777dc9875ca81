# Bug 508: showings of a stamp are outside the share (open)

**How it showed.** Four coordinators had an old roster that lacked a branch on 128 Kb/s, and refused it. In its first 50 s, its busiest 20 s took 53% of the way down on `036f43a`, and 56% after the fix of [bug 507](bug-507-showings-took-the-link.md). The share is 50%. No answer was wrong.

**Found by** the tester of the fix of [bug 504](bug-504-put-back-between-two-dials.md), with real processes.

**Cause.** A refused branch shows its stamp to each coordinator, by a handshake of its own. The share pays for the dials, but not for those handshakes, and all of them begin at once.

**Still open.** No fix was tried. A showing would have to wait for the allowance that the refused dials are using up. It must also arrive within the 25 s for which a coordinator on an old disk awaits witnesses, so a wait can turn a busy link into a wrong answer.

**Test.** `enrol.TestShowingsToSeveralCoordinatorsWaitForRoom` is marked as open. It counts the handshakes that begin at one instant, and does not measure a link.
