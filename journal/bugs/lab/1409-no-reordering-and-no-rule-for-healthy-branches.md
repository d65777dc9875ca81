# Bug 1409: the lab could not show that a healthy branch was left out

**How it showed.** [Bug 842](../link/842-overtaken-packets.md) left a branch out of 85% of answers, and no check of ours noticed.

**Found by** a model testing headquarters.

**Cause.** No packet in the lab overtook another, and the judge only counted the branches that were late for no reason.

**Fix.** Links have `--jitter`, which also reorders. The quick check has 5 ms. Its new rule `healthy` fails a branch that was left alone, and yet was late in over three and a tenth of the seconds in which it was asked. It allows those because a real host can stall. The simulation's test allows none.

**Test.** `check.TestABranchThatIsOftenLateForNoReasonBreaksAPromise`, `sim.TestNoHealthyBranchIsLeftOutOnLinksThatReorder` and `netmodel.TestJitterDelaysAndReordersWithinItsBound`.
