# 820. The sixteenth check

The check of the speed work since `410c2c12`: the proof's sums, reused messages, reports in slabs, fewer saves of the heads, window scans, doubted edges and stragglers. Its author wrote none of that.
No numbered promise had changed. **No run showed a lost batch, a wrong total or bound, or a crash. One fault is open: [finding 6](#an-open-fault).**
On the last two builds the outside checker saw 4,556 faults, 461,944 batches and 52,255 answers.

## What the outside checker has learned

No rule was loosened. [The patch](381-checker.patch) and [the script](381-run-all) have all of this.

| Claim | What is demanded | Shown to work by |
| --- | --- | --- |
| P31, and P30 through a kill | A missing branch is bounded, and at no older snapshot than any run on that folder has counted. A story kills the coordinator of 36 branches as its answers come. | A build that skips most saves of the heads fails. |
| A late request takes no edge away | Its waiver ends once a timely request has confirmed the window. A story holds one up just after an edge. | A build that drops doubted edges fails. A first story had missed that. |
| A `wait` is waited out | No branch is `late` before it. | A lie in the judge's tests. |
| Slabs, stragglers and scans | The old rules, on 36 to 56 branches, with `--memory 256`, and with 150,000 keys and `GOMAXPROCS=1`. | |

## Runs

| Build | Seeds from | Load on 32 cores | Passed | Failed, by finding |
| --- | --- | --- | --- | --- |
| `b3f992f3` | 82006400 | 170 to 440 | 4 random, 4 of the lab, census, late request, and 33 branches under `-race` | the kills and 1 random (2), 1 random (3), 2 wide (4, and one also 1) |
| `7a382030` | 82008400 | 75 to 230 | 56 branches; 150,000 keys | |
| `81d624b2` | 82009300 | up to 500 | 5 random, 36 stories, 4 of the lab, 2 of shipping, 50 cases | **9 random** (4), 2 cases (5) |
| `d5ce9167`, with mends of the spool and a recap | 82011000 | 20 to 175 | 2 of shipping, 52 cases, census, kills, 2 late requests, 2 wide | **1 wide** (6) |
| `d5ce9167`: one control of those nine | 82009300 | 50 to 175 | 8 | **1** (6) |

Three more runs of the lab were duplicates, begun by mistake and ended early.

| | What failed | Cause | Outcome |
| --- | --- | --- | --- |
| 1 | P31: a branch was bounded at batch 243, though it had been counted at 264. | After a replay, a report of a middle process was not allowed, and an older one stood in. A new story shows it in `410c2c12` too. | Mended in `89c5aba5`. |
| 2 | P30: after a kill, branches were unbounded in a window. | A head has three edges, and the records waited behind all views to be saved. It came back with 0.6 s added to each save, and went with steps of 10 s. | Mended in `d346514b`. |
| 3 | P30: a branch was unbounded in a window that had just ended. | Its requests were up to 14 s late, so probably none confirmed the end. A story gave the same. | P30 allows it, and the known issues now say so. The rule has no new waiver. |
| 4 | `recovers` in eleven runs, and `unverified` in two. | A batch took a median 1.2 to 1.4 s to be acknowledged in the nine, so producers were still replaying after 120 s. Only the question on the newest window stayed incomplete there. etcd was slow too. | They stand as failures. In the control a bare sync took a few ms, and all nine recovered. No bare sync was timed during the failures. |
| 5 | `late-lines` could not keep its timetable. The control of `written-after-delete` had the true counts, but was incomplete. | The second is probably a documented gap: a pause of 1 s between the shipper's stop and the first line gives just that. | It would also explain [410](410-the-fourteenth-check.md). |

## An open fault

Finding 6 came in 82011011 (`-branches 36 -faults 1 -askers 6 -coordinators 3`) and 82009308 (`-branches 6 -memory-keys 40 -coordinators 3`).

1. A branch loses data, and that is replayed or accepted. It is counted again.
2. Some 80 or 13 s later, one coordinator starts on an old or empty folder.
3. Within 2 s **the other two** log that the branch is behind, for as little as 70 ms. In the wide run that struck at least four branches at once.
4. The branch then refuses windows from before that moment, as overlapping "a loss that was replayed", and is unbounded in them. That includes times for which it had just been counted. One was still unbounded 70 s later.

So answers are needlessly incomplete, and none is wrong. Two stories with one branch, two coordinators and a folder from before the loss did not bring it about.

A test of the store alone later did, on this build, `410c2c12` and `bae4d86b`. That test is not committed. `adoptWithin` knows a stale tip only if it is of a run that the store has adopted. A tip of another lost run reaches `adopt`, which records a second loss, from the parting until now.
We infer that `recallMarks` spreads an old folder's tips through etcd, which an empty folder cannot do. Keeping a tip's `Past` in `adopted`, and matching with `LeadsThrough`, mends the case of a branch that had restarted before its loss.
It does not mend repeated losses, which probably need `Held` too. Neither change is made.
It may be the "loss heard late" whose cause [710](710-the-fifteenth-check.md) could not show.

## Not checked

Whether a healthy branch is left out as late has no rule, since a busy machine makes any branch silent. Huge pages need 500 branches, and lowered priorities need cores of the coordinator's own: no run had either.
The 36 short stories, the lab and five random runs were not made again on `d5ce9167`.
