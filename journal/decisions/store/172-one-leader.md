# One leader

`BenchmarkMemory/service` failed: two or three answers about windows lacked the branch, just after a replay. **Our guess was that the replay had outrun the store's undo log. That was wrong.**
The branch was `late` or `over_budget` after the whole minute of its `wait`, and the explanations showed why:

| Round | Names | τ | Received |
| --- | --- | --- | --- |
| `differences` | 1 | 1 | 152 bytes |
| `reports` | 0 | 1 | 224 KB |
| `everything` | | | 16 MB, in 59 s |

A window that was new took 0.3 s. The benchmark's 400 views had pushed this view's base out of the branch's memory. A branch with no base sends its leaders instead, but for a window that had moved the plan allowed it only one.
The same number of leaders was sent when a total had halved, which is usual when a window moves. So the second round had no names to prove τ with, and left a guess with one name for the next question.

Counters only rise, so a total that halves nearly always means that its window has moved. We removed both rules: the branch sends leaders if it has no base or its total has doubled, and the plan has no case for a moved window.
The benchmark passes unchanged. The row `panels`, simulated with 200 branches, is the same before and after: a median of 0.78 s, a p99 of 1.71 s, and 847 and 846 bytes a question.

The benchmark still reports an answer or two that lose their snapshot *during* a replay in bodies of 32 MiB. That is by design: the undo log is bounded, and the answer lists the branch as missing.
