# Bug 4458: a bucket hides a fall below 128 Kb/s, or of the way down (open)

**How it showed.** A modelled link of 1,280 Kb/s with a bucket of 16 KB fell to 32 Kb/s, and Treetop kept it full. So it did at 128 Kb/s, if only the requests were long.

**Found by** the model that fixed bug 4460.

**Cause.** As in [bug 4460](4460-a-slowed-link-is-filled.md), short tests fit in the bucket. That fix leaves the rate to long tests, but no usual rate is under 128 Kb/s, and a coordinator makes no long test.

**Fix.** None yet. A short test would have to outlast the bucket, with room kept for it in the share. At 32 Kb/s the largest bucket is most of a window's allowance.

**Test.** `protocol.TestTheShareHoldsWhereOnlyShortTestsCanRaiseTheRate` is expected to fail.

**Cost, and what is left.** Giving the roster the lower rate stops it.
