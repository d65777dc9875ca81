# The overview showed a hit ratio that was never true

**How it showed.** Every request was a miss, and the overview showed a hit ratio of 100%.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** It divided the totals of two answers, and took a branch whose two snapshots were within 1% of each other in batches. But one batch can hold more than all before it.

**Fix.** It takes only branches at which both answers name the same epoch and the same batches. These must have most of the traffic, going by both answers. If they are not all branches, the ratio has ≈ and says how many they are.

**Test.** `TestTheOverviewShowsNoHitRatioThatWasNeverTrue` and `TestOverviewHitRatioClaimsNoMoreThanItsAnswerKnows`, in `internal/console`. The second had allowed a ratio of snapshots that were one batch apart.

**Cost.** The ratio may cover fewer branches, or be unknown. With six branches that each took about ten batches a second, six loads of the page all had a ratio: three over all branches, and the others over five, five and four.
