# Bug 2062: a slightly fast branch drops out of rises (open)

**How it showed.** One clock was fast by two thirds of the tolerance. Of 330 open rises, 19 were incomplete, with that branch `behind`. No answer was wrong.

**Found by** a model testing the fix of [bug 1858](1858-a-step-ends-on-the-way.md), which caused it.

**Cause.** A branch whose clock is in the next step has a longer open window than the earlier one, so it is left out. A question waits for the next step only in the last 1.5 s.

**Fix.** None. We tried to widen that wait by the largest sampled skew within the tolerance. It mended the test, and the other tests of rises passed. But one clock that is 30 s fast would then hold a tenth of all open rises for up to 31.5 s, even those about other branches. An incomplete answer at once is the lesser fault.

**Test.** `e2e.TestASlightlyFastBranchIsCountedInARise`, which is expected to fail.
