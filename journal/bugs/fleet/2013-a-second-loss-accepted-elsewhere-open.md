# Bug 2013: an answer outlives a second loss that was accepted elsewhere (open)

**How it showed.** One branch had two losses accepted during one question, the second at another coordinator. The answer had a count that the second had written off.

**Found by** a model mending [bug 2001](2001-an-answer-outlived-its-sources.md).

**Cause.** A question is asked again only once for each branch, unless an administrator calls at this coordinator. A mark does not say whether an administrator accepted a loss, or a branch only claims so.

**Tried.** No fix was built. To repeat or refuse every such question would let one lying branch stop all answers.
A fix needs a record in etcd of each administrator's call, or a last asking that leaves the branch out.

**Test.** `e2e.TestAQuestionDoesNotOutliveASecondLossAcceptedElsewhere` is expected to fail.

**Cost, and what is left.** Such an answer is from before the second acceptance. The next question's is from after it.
