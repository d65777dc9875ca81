# Bug 1407: a wait for the share counted as lag

**How it showed.** On the whole fleet, incomplete answers lacked healthy branches for about 10 s after a rush ([check 783](../../checks/783-the-whole-fleet-again.md)). Under simulated rushes, 3 of 1,200 reference links with no loss lagged for 5 to 13 s, which is evidence to leave a branch out. That this was the real fleet's cause is an inference.

**Found by** a model that traced the evidence on healthy links.

**Cause.** The coordinator follows the branch's account from the replies that arrive. But a test, a dial and a fall of the rate are charged to it too. So the branch waited for room that the coordinator thought it had.

**Fix.** While such bytes leave it little room, the branch says so in its report, and its calls gather no lag. A fall to under half still counts. The field is optional, so earlier releases are understood.

**Test.** `protocol.TestAHealthyLinkDoesNotLagWhileItWaitsForItsShare`. None of those 1,200 links now lags for a second.

**Cost.** A byte in each report, and a few more reports in the 20 s after such a charge.
