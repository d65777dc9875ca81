# The rush after the first fixes of 0.4.0

**Question.** Do the one path for questions, the revisions and the branch's queues slow a rush?

**Method.** The rush on 2,400 stand-ins with seed 581407, on an otherwise idle 32-core machine. `b2086de3` and `63962814` ran in turn, three times each. Each run asked 577 questions.

| | `b2086de3` | `63962814` |
| --- | --- | --- |
| p99, in seconds | 2.15, 1.99, 1.92 | 1.94, 2.24, 1.97 |
| Median | 0.84, 0.80, 0.80 | 0.82, 0.81, 0.82 |
| Longest wait | 3.00, 2.75, 2.56 | 3.22, 2.98, 3.07 |
| Coordinator's time for an answer, in ms | 216, 183, 186 | 181, 194, 192 |
| Coordinator's memory, in GB | 6.45, 6.45, 6.43 | 6.44, 6.43, 6.43 |

No answer was wrong, refused or lacking.

**Result.** The p99 is the same. The longest wait is a little higher, but that is one question a run, and those runs also waited longer for the host's processors. The fixes to links (4450 to 4460) came later, and are not measured. Nor is a fleet of real branches.
