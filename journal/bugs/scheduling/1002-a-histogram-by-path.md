# Bug 1002: a question by path listed everything

**How it showed.** In the case `path-question-lists-everything`, 16 healthy branches were `over_budget` after 65 s and 5 MB.

**Found by** a model testing the core of a question.

**Cause.** A histogram by path has the larger of its two halves at each level, so it can count half of the items. The plan allowed only so many ceilings, each branch raised its threshold, and no slack was left.

**Fix.** Such a branch may send the ceilings that fit the budget, as one with keys on disk does.

**Test.** `plan.TestAHistogramByPathDoesNotLimitTheCeilings`.
