# 2842: Testing the answers and headquarters of `069f20fd`

A model that had written none of it tried the mends of answers, the console and the coordinator, on real processes. It found no false exact answer, and bugs [2840](../bugs/api/2840-a-link-lost-the-report-of-a-missing-branch.md) and [2841](../bugs/api/2841-outputs-that-the-new-notes-missed-or-moved.md).

| Tried | Result |
| --- | --- |
| `written_off` and `removed` in 15 kinds of question: with the branch away, at a second coordinator, and on a new folder | Named each time. |
| An accepted gap in windows and comparisons. An old image of a machine, put back after an acceptance | Named, and no window that lacked counts was exact. |
| 59 paths with odd keys, as rows, items and histories | All equal a plain sum. A home page among 600,000 paths took 0.2 s. |
| The estimate of what is missing, in 20 questions, where the truth is 25% | 25% each time. |
| A roster of 16,000 branches moved to etcd, and edited at three coordinators. A folder moved three times. Labels that look alike, after an upgrade | Exact, with no person. |
| The plan tput on three links of 128 Kb/s, up to k = 1,000 | Exact, and as fast as in `e805e1da`. |
| `lab check`, with faults of disks and stores: seeds 571545548 and 574615085, 452 faults, 948 answers | Every promise was kept. |
| 65 outside cases of outputs, the fleet, stalls and losses | 64 passed with their controls. One cannot run at that hour. |
| The console on the demo in Chromium, with a branch paused | Bug 2840. |

## What is left

- A branch that still runs `e805e1da` does not tell of its accepted losses, so answers name them only once it is upgraded.
- A removed branch is named in every region's answers, and with no retention for ever.
- A site that caches replies to POST has those URLs on `prewarm`'s lists.

## The second reading

The changed tests of 985, 2012, 2483, 2505 and 1804, of `prewarm` and of the console are as strict as before. The lab's judge gained checks, and lost none.
Two tests went with the deleted estimate. One of them held that a branch with a false total moves the estimate little. The estimate that remains never had that cap, and no promise needs it.
