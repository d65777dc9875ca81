# Bug 2013: an answer outlived a second loss that was accepted elsewhere

**How it showed.** One branch had two losses accepted during one question, the second at another coordinator. The answer had a count that the second had written off.

**Found by** a model mending [bug 2001](2001-an-answer-outlived-its-sources.md).

**Cause.** A question was asked again only once for each branch, unless an administrator called at this coordinator. A mark does not say whether an administrator accepted a loss, or a branch only claims so, and one lying branch must not stop all answers.

**Fix.** No answer leaves with a part that is known to be void. A branch whose part is void for the second time is left out of the next asking, as `restarted` and with no bounds, so a liar costs two more askings at most. The count of administrators' calls is gone.
With only that, the test failed once in six runs: the answer left before the coordinator had heard of the second acceptance. So a repeated asking also ends with a read of the store.

**Test.** `e2e.TestAQuestionDoesNotOutliveASecondLossAcceptedElsewhere` and `schedule.TestABranchThatIsLeftOutHasNoPartInThatAnswerAlone`.

**Cost, and what is left.** An ordinary question pays no read, and one look at an empty list for each branch. After two losses of one branch that answer is incomplete, and the next is exact.
A first asking does not read the store again. If another coordinator accepts a loss just before it ends, and this one has not heard yet, the acceptance counts as made after the answer.
