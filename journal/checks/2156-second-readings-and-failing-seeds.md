# 2156: Second readings, and the lab's failing seeds

A model that had written none of them read the changes to tests that [check 1953](1953-testing-the-third-mends.md) left unread.

| Bug | The change | As strict as before? |
| --- | --- | --- |
| 1371 | Its marked test became three stories. | Not quite. It also demanded the same producer, but no longer the replay of batches with no lines. It demands those again. The old test passes unchanged. |
| 1502 | Doubted edges are bounded, where bounds were forbidden. | Not quite. After a loss or a shift, or with no confirmed edge, bounds only had to hold for the batches that the doubted clock named. They must now hold for every batch since the last confirmed edge. Its e2e test and its rows of `TestJudge` are stricter. |
| 1806 | A row of `TestJudge` allowed what the exception `placed` did. | No. The exception is gone, and the row must now break `window-bounded`. It hid [bug 2150](../bugs/time/2150-a-step-across-the-true-time.md). |
| 1810 | All 20 replies are demanded, where 19 were. | Stricter. |
| 1859 | `TestBaselinesKept` allows one more file. | Yes: it also demands that midnight. The marked test only lost its mark. |

The code passes the stricter tests of 1371 and 1502 unchanged.

## The seeds

A seed fixes the faults but not their timing, so a failure seldom repeats.

| Seed | Rule | Cause |
| --- | --- | --- |
| 741 | `one-snapshot` | Bug 2150, in the store. |
| 824362272 | `windows` | [Bug 2151](../bugs/lab/2151-the-judge-inferred-a-false-edge.md), in the judge. |
| 741, with wipes | `window-bounded` | [Bug 2153](../bugs/lab/2153-the-judge-missed-a-loss-that-was-learned-late.md), in the judge. |
| 341299479 | `available` | [Bug 2154](../bugs/scheduling/2154-a-second-asking-was-refused.md), in the coordinator. |
| 958135087 | `healthy` | [Bug 2155](../bugs/lab/2155-the-judge-hurried-a-starved-link.md), in the judge. |

The last two came in five runs of the suite's four fleets, of which three had only four shared cores.
In none were most branches late at once, as they were at a load of 200 before the fix of bug 1804 was undone. In two other runs at a load of 100 to 190, no branch that was left alone was ever late.
