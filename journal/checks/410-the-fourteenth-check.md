# 410. The fourteenth check

The first check of the new link, shorthand, short names, shared calls, the new queue, composed bounds and the tail. Its author wrote none of that code.
The runs are those of [the thirteenth](381-the-thirteenth-check.md#runs), whose patch and script now have all that follows. A seed fixes choices, but not timing.

## What the outside checker has learned

Each rule was written from the manual and the API's description, and is tested with lies: 20 more, and 64 in all.

| Claim | What is demanded |
| --- | --- |
| The branches that answered (P21, P81) | Every figure agrees with a recount over them. A proven list has their top k. A list is unproven only if it is over budget, or a later round lost a branch. |
| `outsiders` (P81) | Their bounds hold, and their lower bounds reach the list. |
| Missing branches (P30) | One that this process has counted since the window began has a snapshot, for any counter, filter or depth. The old rules then recount its bounds. |
| A written-off loss (P36) | The branch is fresh and counts with all that it has, every bound is finite, and each batch that it knew to be lost lies within the times given. After one accepted loss without a replay it may not be refused. A new story plays that. |
| Traffic, and histories of a prefix (P27) | Each group's members, sums, bounds, ratios, link rate and share. |
| `where` with `!=` (P16) | The answer covers just the right branches. |
| The tail (P16) | Two more random runs have `--memory-keys=40`. |

P30 is not demanded in a window during which a batch was replayed, since a loss lasts that long. Nor is it for groups of a branch that has over 2^49 of the counter, where two overlapping pieces pass 2^50.
Both exceptions were made after the first run had shown such cases, 13 in all. The list's "short of 2^50" now says that it is the bound which must be.

Three more runs on the mends (41338802, 41338806, 41338808) had 10,131 answers, none unverified without cause and no blame. The last broke P30 twice, and the rule gained two exceptions, which P30 allows:

- **A request that came late.** With an hour of 24 s, clocks must agree within 2 s, not 30. A slowed link then puts the branch's clock in doubt, and its recap leaves out the newest edges.
  A trial with slowed links and logging showed that in 87 answers. Our first guess, a recap that had been lost, was wrong. A branch that is still cut off or paused gets no such excuse.
- **A loss that it heard of late,** from a coordinator that was paused while its disk was changed. The branch itself refused the window. That cause is inferred from the times alone.

In those three runs the rule still demands a bound in a window 37 times, where it had 112.

One allowance was narrowed. Any 400 to a question with `where` had passed, so a build that refused every `!=` would have. Now some roster must lack the value, or select no branch.

## Second reading of the allowances

- **`unverified`** is no wider than P55. It looked only at `certain`, and so could not have seen finding 2.
- **`outdated`** fits P53. If the reply to an `accept-roster` is lost, it lasts until the next one succeeds, but `recovers` still demands exact answers in the end.
- **`once`** is sound. It passes over a skip only on a receipt for the right batch from the same process, and the recount would still show the skip's contents.

## Runs

| Build | S | Load | Passed | Outside: faults, answers |
| --- | --- | --- | --- | --- |
| `23a085f3` | 41337700 | 300 to 550 on 32 cores | 35 of 50 | 1,436 and 10,696 |
| `7431516e`, with the mends | 41452900 | 130 to 460, mostly its own | 44 of 50 | 1,859 and 20,720 |
| `1fa7feab`, in part | 41561300 | beside CI | all 31 scenarios, both random runs with three coordinators, and 51 of 52 cases | 525 and 7,022 |

In the last, the control of `written-after-delete` was incomplete once, and the cause is not known.
No run was repeated. None showed a lost batch, a wrong total or bound, or a crash. Two short trials of the new rules came first, with seeds 41200001 and 41200002.
They showed that `sources` counts a branch with a written-off loss, which its description denied. The description was mended.

## Findings of the first run

| | What happened | Cause | Outcome |
| --- | --- | --- | --- |
| 1 | With 40 keys in memory, an honest branch was twice blamed for a garbled report (P61). | Its first round said that it had few items and none on disk. Then some moved, as its log shows both times. It now counted as too large to list, and refused the second round's short names. | Mended: names that were chosen for this very snapshot are always looked up. |
| 2 | Unverified answers had rows that were `certain_among_answered`, in 11 runs. Each was true. | Only `certain` was taken away. | Mended. The lab's judge demands it too. |
| 3 | `/v1/traffic` gave a branch a link of 0 Kb/s, 11 times. That raises its region's `link_share`. | The branch left the roster during the question, and rates came from the newer one. | Mended. |
| 4 | By reading: with over a million keys on disk, a filter's `all_traffic` could rest on a sample, unmarked (P26). | | The answer now says `traffic_is_estimate`. No run is that large. |
| 5 | With etcd, 151 answers in 7 runs, and 4 in the lab, were unverified with no fault at the store. | Probably the load. During each of the 151, etcd logged a call of 0.7 to 2.1 s. No single one reached the 5 s that it is given. | Not excused. |
| 6 | A third `accept-roster` was needed after two lost stores. | Finding 8 of the thirteenth check, a known issue. | Not excused. |
| 7 | In the lab, two rounds of 800 ms took 3.1 s. | Probably the load. | Not excused. |

Faults of the checks themselves:

- One run was given up after two minutes. A branch that was slow to start lost its port, and another process seems to have answered in its place. No port is now given twice.
- `standing-bom-a` read a standing answer from before its batch, as in the thirteenth check. With a pause of 3 s before the batch, `c85110e1` fails it in the same way. The case is unchanged.
- A run of `lab check` with seed 4802, at a load of 300, broke `recovers`. The branch was rightly behind: a producer had replayed 1,663 of its 2,151 batches when time ran out.

## The run of `7431516e`

Findings 1 to 3, 6 and 7 did not come back. All 31 scenarios, the six random runs with one coordinator, and both of shipping passed. Six runs failed:

| Runs | Broke | Whose fault | Outcome |
| --- | --- | --- | --- |
| outside, three with etcd | `unverified`, 54 answers | The product's, under that load. It is finding 5: a coordinator could not save its marks, or read, for 10 s, while etcd's slowest calls took 0.8 to 1.3 s. | **Open,** and a known issue. Every other rule held for those answers. |
| one of those, 41452901 | `stays-bounded`, once | The rule's. An edge expired during a question of 12 s, and the branch refused the window, as P37 says. | The rule now asks only for edges that are still kept. |
| lab, 41452921 and 41452923 | `answered` | The judge's. It still demanded `certain_among_answered` of an unverified answer, which the mend of finding 2 had overlooked. | `bacd5898` forbids it there. Both records pass that judge. |
| cases | `standing-bom-a` | The case's, as above. | |

The likely cause of the first is in `writeMarks`, which is older than this round. All coordinators commit on the condition of one key, and a loser reads and tries again, with nothing that gives it a turn.
When a call takes most of a second, one can lose for 10 s. That is from reading: nothing counts the tries.

### Second reading

- **`bacd5898`** is as strict as before. It replaces a demand by its opposite only in unverified answers, as P18 says.
- **The wait for `varnishncsa`** (`4b781da4`) adds a precondition and an assertion, and loosens nothing.
- **`fitsReserve`** lets in at most a thirty-second of the spare keys each time that memory is full, and only where the refusal was for overload. No way to lose or double a batch was found.

## Not checked

A shipper's rivals (P82), old peers (P13), `--min-coverage` (P33), a sampled total, and memory with 100 million keys (P63) have only their own tests.
An hour lasts 24 s or more here and a run five minutes, so no outline of a day is composed.
