# Bug 2460: the judge allowed a start at hours in which nobody heard the branch

**How it showed.** Under a retention, a missing branch's snapshot passed `windows` if any hour in a range had no other answer to contradict it. That is weaker than P34.

**Found by** a model giving the fix of [bug 2151](2151-the-judge-inferred-a-false-edge.md) a second reading.

**Cause.** The range left out only the fault that lasted at the answer. And the receipts were held against its two ends, so a start between two batches of one hour passed.

**Fix.** Some one hour must fit the receipts, or the seq that another answer gives for it. It is the snapshot's own, or one at which the retention started while a request could reach the branch.
A cut of the replies alone does not rule an hour out, since they may arrive after it.

**Test.** Four more rows of `TestJudge`. Two must break `windows`, and passed it before. Six runs of `lab check --forgetful --branches 4`, with the seeds 824362272 and 11 to 15, kept every promise under the new rule.

**Cost, and what is left.** None to the product. The judge knows when a branch could be heard, and not when it was. An answer that tells of a written-off loss is held only to the range.
