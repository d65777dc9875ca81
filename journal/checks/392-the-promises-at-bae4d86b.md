# 392. The promises at `bae4d86b`

This was `docs/promises.md` at `bae4d86b`, and is kept whole.

A fault may cost time, never a right answer. This page says exactly what that means, where it stops, and how
`treetop lab check` tests it from outside.

```
treetop lab check                       # 12 branches on the lab's reference links, 1,000 answers
treetop lab check --links 20000kbps/40ms --crowds --answers 5000
treetop lab check --branches 36 --coordinators 3 --hour 12s --faults 1000 --answers 10000
treetop lab check --full --hour 48s     # full branches, and steps long enough for windows to be read ahead
treetop lab check --sequences           # also faults just after a roster change or an answer, judged more strictly
treetop lab check --judge check.json.gz # study a saved record
```

The check knows the nodes only through HTTP and the public Go client. It starts real processes, and writes down every batch, receipt, question
and answer while it breaks things. A judge then reads that record alone. A batch's content follows from its
producer and number, so the receipts tell which batches a snapshot holds, and the judge adds them up by brute force.
Five views in twelve have a filter, a `depth` or both, beside any prefix, window and `also`. Each point of a history is judged as a question about one key, and a standing question's answer
as one that was sent when its age says. Besides the askers, a dashboard asks twelve questions at one instant every few seconds. The fleet's hour lasts two seconds and has two steps; `--hour 12s` gives it twelve.

Each name below is one that the check prints. The README's five promises are `durable`; `one-snapshot`; `exact`; `missing-listed` with `bounds`; and `three-rounds`.

## Updates

| Promise | What it says | How it is checked |
| --- | --- | --- |
| `durable` | An acknowledged batch survives its branch's crash. No snapshot shows a batch that a crash could undo. A backup holds all that was acknowledged before it began. | Branches are killed in a burst of batches. Each new process is asked what it has, before any producer reaches it. That must cover every receipt and every snapshot of the last. |
| `once` | A numbered batch applies whole, once and in order. An old number changes nothing. A gap is refused with the number expected. `seq` counts the batches applied. | Three producers send at once, hang up early, send twice, send old numbers and skip ahead. Every receipt's `seq` must be a possible count of batches, used once, and in the order of real time. |

## Answers

| Promise | What it says | How it is checked |
| --- | --- | --- |
| `one-snapshot` | An answer names one snapshot of each branch, and every figure speaks of those. An epoch belongs to one process, and `taken_at` is when the snapshot was pinned. Two processes with one identity are never both counted. | Each `(epoch, seq)` must be a state that some process really had, within a second of `taken_at` by its clock. Mixing two snapshots, or counting a twin, then shows as a wrong figure. |
| `exact` | An exact answer is the true top k at its snapshots: by total falling, then by key bytes rising, without zeros. Its totals are right. That holds for the keys that `contains`, `exclude` and `suffix` keep, for the groups of `depth`, and for one key and its history. No answer is exact if a [full branch](../../docs/reference/recovery.md#a-branch-is-full) had no room for some of its traffic. Just those branches are listed as `full`, and the bounds hold for the real keys. | Every answer is recounted. The data has ties, zeros, totals past 2^53, flat stretches, buried winners, sudden leaders, deep directories and awkward keys. With `--full`, each branch's first batch fixes which keys it has, and every other branch lacks some. |
| `bounds` | `lower` ≤ the true total ≤ `upper`, and `unlisted_upper` bounds every other key. If a missing branch has no snapshot, every upper bound is null. An incomplete answer has no `total`, and falls by `lower`. `all_traffic` is never too large, and is right in an exact answer. So is each source's part, by the roster that chose the branches. | The same recount, with each missing branch at the snapshot named for it. |
| `certain` | A row marked `certain` is in the top k at those snapshots. | The same recount. |
| `also` | Each other counter of a row is bounded at the same snapshots, and is exact in an exact answer. A ratio is right, and is given only of two counters that are exact and were counted in full. `answered` has the exact sums over the branches that are not missing. | The same recount, for five counters that rank the keys in different orders. |
| `counted` | No answer claims more than was counted. `partly_counted` has every branch with a batch in the window that left the counter out or overflowed, and no other unless [the rules](../../docs/internals/fleet-state.md#what-a-branch-has-counted) leave a doubt. No batch after `counted_since` left it out. `late_start` counts the branches with no batch before the window. | The fleet starts with two counters and gains three, node by node, amid the other faults. Some producers never name them, some leave them out for stretches, and one counter has a producer of its own. With `--full`, the branches that have every key may not be named for being full. |
| `stays-bounded` | A missing branch that a coordinator has counted before has finite bounds, also after the coordinator restarts on its own disk. This holds for the default plan without a window or a `depth`, until a loss is accepted. | Such a branch must be in `snapshots`. Coordinators are restarted while a branch is cut off, and asked before it returns. |
| `newest-report` | A missing branch is bounded by its own report, and by none older than the one that the same question last used. | Its epoch must be its own, and its snapshot is held against that of the last exact answer to that question. |
| `accepted-loss` | Once `accept-loss` has returned, no report from before the loss bounds the branch. | The branch is often cut off at that moment. Other coordinators are held to it as they are to marks. |
| `missing-listed` | Every branch asked about, in one version of the roster, is counted or listed as missing with a reason. An answer is exact just when none is missing. | The branches must be those that one of two alternating rosters selects. One that was dead, frozen or cut off for the whole question must be listed, and one that was left alone may not be called `restarted`. Without a window, only one that has had another disk may be called `behind`. |
| `roster` | An answer goes by the roster whose version it names. A confirmed roster outlives any crash, and only the loss of the store's own disk can undo it. | The coordinator that confirmed a version may name no older one afterwards, also after a restart. The others are held to it as they are to marks. |
| `fresh` | A branch that answers is read with all that it acknowledged before the question arrived, less `max_age`. | Receipts and questions are timed on one clock. |
| `behind` | A branch known to have lost batches is left out until they are replayed, even if new ones carry its `seq` past the old mark, and across restarts. So is a restored one, until a mark [vouches for it](../../docs/internals/disks.md#restores). Only `accept-loss` forgives it. | Disks are wiped, rolled back and restored. One producer then holds back while another rushes. No answer may count less than a gap, a restore or an earlier answer has shown. |
| `windows` | A window holds the batches that first arrived in it. None counts in two windows, even if the clock jumps. A window that is no longer kept, that overlaps a loss or its replay, or whose edge the branch cannot place, makes the branch missing. A snapshot from before `since` bounds nothing. | Both ends of every window, on hours and on steps, are held against the times of the receipts, and against other windows. With `--forgetful` the fleet has a retention: forgetting a key must change no answer, and every batch since `kept_since` must be there. |
| `last` | `last` starts at the newest edge that is at least that long ago, and `widen` moves each end outwards to the next. A coordinator whose clock most branches contradict refuses `last`. | The answer's window is held against the check's own clock, also while the coordinator's is wrong. |
| `history` | A history has each of the periods asked for, up to the present one, but for those that are no longer kept. It is exact just when all its points are. | Its periods are held against the check's own clock. |
| `scraped` | A standing question's series say what its answer does, with bounds above 2^53 rounded outwards, and have no others. | The answer is read before a scrape and after it. If it is the same, each series is compared with it. |
| `three-rounds` | With all branches reachable, a question takes at most three round trips. | Three counts: the answer's `rounds`; the requests that each branch saw for one snapshot; and the wait on fast links that all take 800 ms, which must also agree with `rounds`. The best of several askings counts. |

## The fleet

| Promise | What it says | How it is checked |
| --- | --- | --- |
| `available` | No question fails while one coordinator lives. A running coordinator goes on answering while etcd is down, unless it [knows itself to be out of date](../../docs/internals/fleet-state.md#witnesses), [hears from too few branches to tell](../../docs/internals/fleet-state.md), or can save its marks nowhere. A branch that is behind still takes updates. | A coordinator that was left alone may not fail or say "not ready". A client that has all of them may not fail at all. Only a window older than the baselines may be refused, or `last` where a branch has had a wrong clock, or any question as out of date just after the store was lost or out of reach. |
| `refuses-soon` | A coordinator that is too busy for a question says so within a second, with 429 and `Retry-After`. | With `--crowds`, up to 400 questions come at once, and are not asked again. Crowds also make questions share rounds and messages, and return to views that have lost their reports. |
| `deadline` | A question that is admitted ends by [its deadline](../../docs/internals/scheduling.md#when-a-round-ends) and two more rounds: within 70 s, unless its `wait` is over 30 s. | Dashboards and crowds are timed, less the time that their coordinator was paused or not yet ready. The check also prints how many were answered after their budget of 20 s. |
| `recovers` | Once the faults end, answers are exact again, with no help but `accept-loss` for batches that nobody can replay, or for a restore that no coordinator can vouch for, and `accept-roster` once every copy of a change is lost. No node dies of itself or fails to start. | Within two minutes every coordinator must answer exactly, by both plans, for groups, for a new window, for `last` and to a standing question. The warning `unvouched` is followed as an operator would, and may come only from a coordinator that may have forgotten the branch. |

## The faults

| Done to | Faults |
| --- | --- |
| a branch | killed, paused, cut off both ways or either way, slowed (to 32 Kb/s, 2 s and 30% loss), [flapping, throttled, lossy, congested, its disk hung](../../docs/results/lab.md#the-faults), wiped, rolled back to an old copy, restored from a backup, cloned, started with a wrong clock |
| a third of the branches, in step | killed, cut off, slowed, flapping |
| a coordinator, one at a time | killed, paused, wiped, rolled back, started with a wrong clock, restarted while a branch is cut off |
| a lone coordinator and a branch | both wiped after a loss was accepted; then the branch's old disk returns, and is asked before its producers send. Or the coordinator is wiped, and the branch restored from a backup that lacks a producer |
| etcd | killed, paused, wiped, rolled back |
| every node in turn | restarted with three more counters |
| the roster | replaced by one with other labels, or for a while by one with rates from a half to eight times the usual |
| with `--sequences`, the store or a coordinator, just after a confirmed roster | wiped or rolled back; restarted on an old roster file; woken from a pause by a question |
| with `--sequences`, a branch that is then asked before its producers return | rolled back while a coordinator is killed just after an answer; its folder replaced by a copy, after batches that no coordinator saw |
| with `--rogue`, one branch for the whole run | taken over: a relay with its certificate changes any field of its replies at random |

With `--sequences` the judge has [fewer allowances](260-sequences-in-the-check.md#the-allowances-that-are-gone). No kill excuses a forgotten mark, no coordinator has time to learn of a confirmed roster,
and a lost store excuses an older roster only if the coordinator may have had no copy and heard no witness.

With `--rogue`, every promise holds for the other branches. An answer that names a snapshot of the rogue may hold whatever it has added, so
only its upper bounds and totals are checked: none may be below what the honest branches have. In any run, no honest branch may be given a `violation`.

## The latest results

| Check | Faults | Answers | Result |
| --- | --- | --- | --- |
| [The twelfth check](264-the-twelfth-check.md), last on `beeeaa2`: 14 random runs of the separate checker, 35 scenarios and 2 runs of this one | 2,609 | 20,152 | Nothing beyond the known issues, but only 6 random runs were free of those. In three scenarios, bug 20 left a batch out of an exact answer. |
| [2,400 branches as processes](264-the-twelfth-check.md#with-2400-branches), on `beeeaa2` | 24 at a time | 868 | No answer was wrong. In the first minute 34 questions were refused. |
| [The eleventh check](263-the-eleventh-check.md), last on `48fa64b`: 10 random runs of the separate checker, 15 scenarios and 4 runs of this one | 1,781 | 13,896 | Nothing beyond the known issues, but only 5 random runs were free of those. In one, bug 20 left a batch out of an exact answer. |
| [The tenth check](261-the-tenth-check.md), on `036f43a`: 39 runs of the separate checker | 9,271 | 56,103 | No wrong answer and no loss beyond the known issues, but only 12 runs were free of those. In 7, bug 20 left a batch out of an exact answer. |
| [A part of it again](261-the-tenth-check.md#on-the-fixes-that-followed), on `58290af` and `64a5d36`: 18 runs | 2,215 | 18,902 | The same, and 6 runs were free of them. One needed `accept-roster` a third time after two lost disks. |
| [2,400 branches as processes](261-the-tenth-check.md#with-2400-branches), on `de71fcf` | 24 at a time | 845 | No answer was wrong. The machine was overloaded, and 57 questions were refused. |
| [The ninth check](259-the-ninth-check.md), on builds from `4cc9ee8` to `051ccf0`: 26 runs of the separate checker | 3,807 | 28,116 | No wrong answer and no loss beyond the known issues. But only five runs were free of those: bug 20, the 503s of bugs 103, 104 and 198, or a number that was used again. |
| [The eighth check, repeated](255-the-eighth-check.md#on-the-merged-code) on `958af2a`: six runs of the separate checker and two of this one | 1,504 | 10,258 | Those runs broke nothing. Two scenarios still show bugs 20 and 100, and one stops at bug 198. |
| [The eighth check](255-the-eighth-check.md): 29 runs of the separate checker, on builds from `084df5d` to `f03f400` | 4,909 | 50,034 | No answer was false of its snapshots, but ten runs had a case that only the documents excuse, mostly of bug 20. `refuses-soon` was broken on a starved machine. |
| [2,400 branches as processes](255-the-eighth-check.md#with-2400-branches), with 1% of them failing and a coordinator killed | 24 at a time | 902 | No answer was wrong. One link carried 58% (bug 290). |
| [The seventh check](252-the-seventh-check.md), of the fixes to the known bugs, mostly with the separate checker | see there | see there | No answer was false of its snapshots. `refuses-soon` was broken with crowds and etcd. What is still broken is among [the known issues](../../docs/reference/known-issues.md). |
| Seven runs of `173f1c3` with 12 branches, on fast and reference links: with crowds, a rogue, full branches, a retention and restores | 2,862 | 25,238 | Every promise was kept. |
| Nine such runs of `3382503` | 1,959 | 19,592 | Every promise was kept. |
| Two runs of `3382503` with crowds and three coordinators, all on two cores | 441 | 7,595 | 75 refusals took up to 1.31 s, which [breaks `refuses-soon`](251-the-sixth-check.md#the-runs). The one run that was sampled was starved of processor time. Every other promise was kept. |
| Two runs of `3382503` with 36 branches and three coordinators, on the reference links | 4,019 | 2,359 | Every promise was kept, but one question waited 111 s of the 120 that `available` allows. |
| Five runs of `37c61ba` with 12 branches, on fast and reference links: with crowds, a rogue, full branches and a retention | 1,177 | 11,094 | Every promise was kept. |
| One run of `37c61ba` and one of `fb7c361`, with 36 branches and three coordinators on the reference links | 3,825 | 2,623 | In each, one question had no answer for two minutes, which breaks `available` and has [only been eased](../decisions/scheduling/241-two-minutes-without-an-answer.md). The first was starved of processor time, and also broke `recovers`. |
| Three runs of `0a212ff`, on the reference links: two with 36 branches and three coordinators, and one with crowds | 3,450 | 6,005 | One question with k = 10,000 and a short `wait` was refused for two minutes, which [breaks `available`](../decisions/link/183-faults-on-the-slowest-links.md). Every other promise was kept. |
| Three runs of `76faec6` and two of `3045d1b`, on fast links: with crowds, a rogue, a retention, and one to three coordinators | 1,719 | 28,609 | Every promise was kept. |
| 25 runs of the builds just before those | 21,679 | 112,189 | Six defects were found, and are mended. On slow links with constant faults, `available` was broken in four runs: a question was refused, or TPUT kept waiting, for two minutes. |
| 13,753 [simulated](../../docs/results/lab.md#simulating) fleets of up to 200 branches, on an earlier design | 985,429 | 1,903,862 | No breach, after the cures of three that earlier fleets had found. In those, healthy branches were left out for want of memory. |

Journals [151](151-the-fourth-check.md), [152](152-auditing-the-tests.md) and [251](251-the-sixth-check.md) have the builds, commands and seeds, and all that is open. [Journal 68](068-checking-the-new-design.md#the-third-check) has those of the simulated fleets.

## Each promise

These are the latest results for [the list](../../docs/reference/promise-list.md): 46 are kept, and 28 are broken in some case. A name in code type is a rule of the separate checker, and "lab" is `treetop lab check`. A promise counts as broken if a run or one of the README's known issues breaks it. The commit is that of the evidence in the row, and the bugs are those of today. [The eleventh check](263-the-eleventh-check.md) also tried the rows of `036f43a` again, in shorter stories, and [the twelfth](264-the-twelfth-check.md) tried P71 to P73 and upgrades on `beeeaa2`.

| No. | Result | Checked by | Commit |
| --- | --- | --- | --- |
| P1 | broken: bugs 20, 530, 572 | `durable`, lab: kept through every crash, but not when the disk is replaced | `beeeaa2` |
| P2 | kept | a trace of system calls: 20 of 20 replies came after the syncs; imitated power cuts lost nothing; no real one | `036f43a` |
| P3 | kept | `durable`, lab | `beeeaa2` |
| P4 | kept | `exact`, `bounds` | `beeeaa2` |
| P5 | kept | `once` | `beeeaa2` |
| P6 | kept | `once` | `beeeaa2` |
| P7 | kept | `once`, `one-snapshot`, lab | `beeeaa2` |
| P8 | kept | `once` | `beeeaa2` |
| P9 | kept | `available` | `beeeaa2` |
| P10 | kept | `durable` and `available`, with failing writes | `beeeaa2` |
| P11 | kept | 8 damaged files under a running branch, 8 restores and 792 answers | `036f43a` |
| P12 | kept | `backup`, lab | `beeeaa2` |
| P13 | kept | upgrades from three builds, with added counters | `036f43a` |
| P14 | kept | `one-snapshot`, lab | `beeeaa2` |
| P15 | broken: bug 185 | `exact` and lab found nothing; known issues | `beeeaa2` |
| P16 | kept | `exact`, `missing-listed`, lab | `beeeaa2` |
| P17 | kept | `missing-listed`, lab | `beeeaa2` |
| P18 | kept | `shape` | `beeeaa2` |
| P19 | kept | `bounds`, lab | `beeeaa2` |
| P20 | kept | `bounds` | `beeeaa2` |
| P21 | kept | `certain`, lab | `beeeaa2` |
| P22 | kept | `also`, lab | `beeeaa2` |
| P23 | kept | `ratio` | `beeeaa2` |
| P24 | kept | `counted`, lab | `beeeaa2` |
| P25 | kept | the lab's `counted` | `beeeaa2` |
| P26 | kept | `traffic` | `beeeaa2` |
| P27 | kept | `item`, the lab's `history` | `beeeaa2` |
| P28 | kept | `fresh`, lab | `beeeaa2` |
| P29 | kept | `rounds`, the lab's `three-rounds` | `beeeaa2` |
| P30 | broken: bug 224 | `stays-bounded` shows bug 224; known issues | `beeeaa2` |
| P31 | broken: bug 103 | the lab's `newest-report` found nothing; known issues | `beeeaa2` |
| P32 | kept | the lab's `scraped` | `beeeaa2` |
| P33 | kept | processes: four exit codes, tables, CSV and JSON; the console in Chromium | `036f43a` |
| P34 | broken: bugs 29, 105 | `windows` and lab found nothing; known issues | `beeeaa2` |
| P35 | kept | `windows`, the lab's `last` | `beeeaa2` |
| P36 | broken: bugs 20, 105, 572 | `window-loss` found nothing; known issues | `beeeaa2` |
| P37 | broken: bug 29 | the lab's wrong clocks found nothing; known issues | `beeeaa2` |
| P38 | kept | lab with `--forgetful` | `48fa64b` |
| P39 | broken: bugs 20, 105, 106, 294, 296, 494, 530, 572 | `whole` shows bug 20; known issues | `beeeaa2` |
| P40 | broken: bugs 106, 294, 494 | `whole` found nothing; known issues | `beeeaa2` |
| P41 | broken: bugs 105, 296, 572 | `whole` found nothing; known issues | `beeeaa2` |
| P42 | kept | `whole`, both moves to etcd; a lone coordinator that loses its disk loses its marks | `beeeaa2` |
| P43 | broken: bugs 20, 296, 572 | `restored` found nothing; known issues | `beeeaa2` |
| P44 | broken: bugs 296, 530 | `whole` found nothing; known issues | `beeeaa2` |
| P45 | kept | `accepted-loss`, lab | `beeeaa2` |
| P46 | broken: bugs 198, 294, 515, 568, 612 | `recovers` found nothing; an upgrade with a shipper shows bug 294; known issues | `036f43a` |
| P47 | kept | two processes with one identity; the lab's twins | `036f43a` |
| P48 | kept | `missing-listed`, lab | `beeeaa2` |
| P49 | broken: bugs 100, 196, 197, 297, 334, 375, 392, 407, 418, 504, 512, 546 | `roster` lost changes only with a lost store; known issues | `a6de41f` |
| P50 | kept | `roster` | `beeeaa2` |
| P51 | broken: bugs 100, 196, 197, 297, 334, 375, 407, 418, 504, 512, 546, 566, 610 | `revocation` lost changes only with a lost store; known issues | `a6de41f` |
| P52 | kept | `roster`, `revocation`, `whole`, both moves to etcd | `beeeaa2` |
| P53 | kept | `roster`, `revocation`, `whole` | `beeeaa2` |
| P54 | kept | `no-crash`, lab | `beeeaa2` |
| P55 | broken: bugs 51, 103, 104, 118, 198, 575, 576 | `available` shows bugs 103, 104, 118 and 198; known issues | `beeeaa2` |
| P56 | broken: bug 540 | `not-starved`, with rushes of 150 on slow links | `0e3b8df` |
| P57 | kept | a crowd across `accept-roster`, and one across a cure with etcd, got no late refusal | `fdd9302` |
| P58 | broken: bug 222 | `no-hang` and the lab's `deadline` found nothing; known issues | `beeeaa2` |
| P59 | broken: bugs 104, 422 | `no-hang` found nothing; known issues | `beeeaa2` |
| P60 | broken: bugs 104, 294, 407, 515, 568, 576, 612 | `recovers` needed `accept-roster` after a lost store; known issues | `a6de41f` |
| P61 | kept | `no-blame` | `beeeaa2` |
| P62 | broken: bugs 124, 221, 407, 508 | the busiest 20 s of shaped links took at most 45%; known issues | `beeeaa2` |
| P63 | broken: bug 505 | a branch of 5 million keys took 390 MiB, and a coordinator 375 of its 384; known issues | `beeeaa2` |
| P64 | kept | `shape` | `beeeaa2` |
| P65 | broken: bugs 16, 33, 185, 357, 474, 475, 550, 551, 553, 580 | a shipper through kills, rotations and upgrades counted each line once; known issues | `036f43a` |
| P66 | broken: bugs 16, 357, 474, 550, 551, 553, 580 | a shipper replayed after restores; known issues | `036f43a` |
| P67 | broken: bugs 34, 605 | real nginx, Varnish and Squid; known issues | `beeeaa2` |
| P68 | kept | a stopped feed | `beeeaa2` |
| P69 | broken: bugs 566, 610 | branches off the roster, revoked, expired, and with another fleet's certificate; known issues | `036f43a` |
| P70 | kept | lab with `--rogue`, for counts; its share of memory and etcd was not measured | `48fa64b` |
| P71 | broken: bug 118 | five credentials on every route, and browser headers, found nothing; known issues | `036f43a` |
| P72 | kept | joins and rotations that were killed, repeated, or on full disks | `036f43a` |
| P73 | broken: bug 120 | a flood of about 20,000 handshakes, in which a branch got in four times; known issues | `036f43a` |
| P74 | kept | `exact`; hostile keys in tables, CSV and the console | `036f43a` |

## Where the promises stop

[The README](../../docs/reference/known-issues.md) lists the open bugs, and [fleet-state.md](../../docs/internals/fleet-state.md#limits) has the details of the first three limits.

- **A disk rolled back from outside can be noticed only by a producer's gap, or by falling below a coordinator's
  mark.** A mark is as new as the last snapshot that a coordinator saw. Until a producer next sends, a branch that
  has lost only later batches is counted as it stands, unless it can tell that its folder is a copy. The answer is still true of the snapshot that it names.
- The marks that an answer rests on are synced before it leaves, but reach other coordinators in the background. The check holds a coordinator to its own marks at once, and to those of
  another, or of its own last run, after five seconds without a fault. That holds while the fleet's marks
  [take up to 2 MB](../../docs/internals/fleet-state.md#what-is-stored), as 16,384 ordinary ones do. If a lone coordinator loses its disk, its marks are gone. Those of one that cannot reach etcd reach no other until it can (bug 20).
- A right answer outranks an answer. A coordinator that knows its roster to be out of date, cannot tell because it reaches neither etcd nor most branches, or can save nothing, gives 503. A restore, a lost roster, or an old disk with an anonymous or finished producer
  waits for a person. So P46, P55 and P60 of [the list](../../docs/reference/promise-list.md) no longer hold word for word.
- Nothing bounds what a cut-off branch has counted since its last snapshot. `uncounted_share_estimate` is a guess.
- Windows rest on [two clocks agreeing](../../docs/reference/time.md#what-is-assumed). The check allows an edge to be off by as much as the branch's clock ever was, or that of a coordinator which passed for right and may have corrected it;
  `TestWholeLives` in `internal/store` holds it to the true time.
  A snapshot that holds batches of a window is not from before it, even if the clock has gone back and its `taken_at` says so.
- With a retention, a question without a window may cover more than the retention at a branch that has had a wrong clock or a replay.
- The second within which a question is refused is one in which the coordinator runs. A paused or starved process is late with everything.
- A question whose replies do not fit `--memory` lists the branches that were left out as `over_budget`, and no `wait` cures that.
  Listing everything, as data without skew needs, takes 200 to 500 KB for each branch.
- A 429 rests on estimates. A coordinator's very first questions have none, so a flood of those is admitted and may be [answered after its budget](../decisions/scheduling/201-cores-and-short-waits.md).
- A stranger who can race a branch's packets can [keep it missing](../../docs/internals/link.md). It can read and change nothing.
- A wrong clock is noticed only beyond 30 s, or a tenth of a short hour, plus the time that the question took. `last` may be off by that much.
- A batch that adds 0 to everything is empty, and leaves no counter out.
- A batch without a producer and a number is applied each time that it arrives, and cannot be replayed.

## What this check does not see

- A kill leaves the kernel's cache intact. Power loss, torn writes, full disks and damage are tested in
  `internal/store`, on a file system that drops what was not synced.
- Waits, bytes and the share of a link are targets, not promises. `treetop lab bench` measures them.
- It does not time a client's move to the next coordinator, or send a key, body or count beyond the limits. The tests of `client`, `internal/branch` and `internal/store` do.
- It does not hold the queue to its order. The tests of `internal/schedule` do.
- It reads no exit code of `treetop top`, no error's media type, and of `GET /v1/branches` only who is behind. The tests of `cmd/treetop`, `internal/httpapi` and `internal/coordinator` do.
- The emulator of its links runs in the check's own process. If that is starved of processor time, healthy branches fall silent and `recovers` is broken. Give four cores to a fleet of 36, and to one with crowds and three coordinators.
- It does not demand that a healthy branch be counted in any one answer, only that answers are exact again once the faults end.
  It prints how many were `late though left alone`. `treetop lab bench` counts such an answer as an infinite wait.
- A link is cut to all coordinators at once, and no coordinator is cut off from etcd alone.
- Its administrator runs `accept-roster` once the store has lost its disk and every coordinator says that it is out of date. The roster then in force counts as a new edit.
  Any earlier edit excuses such a 503 for 10 s after a fault of etcd, and for 70 s after a lost store.
- It does not ask again with the wait that an `over_budget` answer names. That is tested in `internal/plan`, on modelled links.
- Only a few questions in a hundred start from the catalogue, and on slow links almost none. The [simulation](../../docs/results/lab.md#simulating) and the tests of `internal/plan` cover that.
- Windows are [read ahead](../../docs/internals/scheduling.md#upkeep) only if the steps are long: about a hundred times in a run with `--hour 48s` and no restarts, and hardly ever with `--hour 12s`.
- It holds `newest-report` only to the same question, and without a window. That other views' reports are used is tested in `internal/plan` and `internal/schedule`.
- It sees that a raised rate applies only when it times the rounds. That a lowered one does is tested in `internal/link` and `internal/fleet`.
- With `--full`, a branch is full from its first batch and never has room again. Filling up, forgetting and the refusal with 507 are tested in `internal/store`.
- All its nodes are one build. `deploy/release_test.go` runs two releases together.
- That twins are reported and left out is tested in `internal/coordinator`. Here a twin that is counted need only give true figures.
- All its askers have one address. That one asker leaves room for others is tested in `internal/schedule`, and the limit on memory there and in the simulation.
- No branch changes its address, and nobody forges or replays a packet. `internal/link` tests those.
- Its branches start on empty disks, so it reads no [older format](../../docs/internals/format.md#older-formats). `internal/store` does. Its answers cross loopback, and so are never in gzip.
- It does not ask why a row is `certain`. The simulation often reaches the rule that [counts rivals](../../docs/internals/proof.md#more-certain-rows), but seldom the one that weighs small values, which rests on the tests of `internal/proof`.
- Tokens, certificates and their renewal, `treetop ship` and `not_fed`, and the console have tests in their own packages. So do the ratios among a standing question's series.
- Its `max_age` is at most 3 s. That a longer one serves nothing from before an accepted loss is tested in `internal/coordinator`.
- When two producers' replies were both lost, nothing outside can tell whose batch went first. The judge accepts
  either order.

That the check can fail is tested twice. `TestJudge` tells it one lie at a time about a record written by hand.
`go test ./internal/lab/check -run Planted -planted -timeout 1h` builds the nodes with one real bug after another, at least one for each promise, and
demands that a run finds each. It tries a short run first, and a longer one if that shows nothing. It last found 52 of 53: [the run for `refuses-soon` drew no refusal](251-the-sixth-check.md#planted-bugs-mutants-and-the-rest).

## What Treetop promises at 368bc46

Taken from the requirements and the system's own documents, without reading its code. The list is the standard, and is not reworded.
The last column names the rule that tests the promise in a separate checker, which was written from the documents alone. [How the promises are checked](../../docs/reference/promises.md) has the results.
"Interface" is the customer's list of fixed names, "API" is
`internal/httpapi/openapi.yaml`, and other file names are in `docs/`.

| No. | Promise | Source | Checked by |
| --- | --- | --- | --- |
| | **Updates** | | |
| P1 | An acknowledged batch survives a crash and restart of its branch. | Requirements, Promises 1; README, The promises | `durable` |
| P2 | It also survives a power cut: the reply comes only after a sync, and a torn write is not damage. | Interface, Updates; format.md, Recovery | not by this checker |
| P3 | No answer shows a batch that a crash could still undo. | promises.md, Updates | `durable` |
| P4 | A batch applies whole or not at all, and a key may repeat in it. | Interface, Updates | `exact`, `bounds` |
| P5 | A numbered batch applies once and in order: an old number changes nothing and is called a duplicate, and a gap gets 409 with the number expected. | Interface, Updates | `once` |
| P6 | A batch without a number is applied each time that it arrives. | Interface, Updates | `once` |
| P7 | `seq` counts applied batches across restarts, and every start has a new `epoch`. | Interface, Updates | `once`, `one-snapshot` |
| P8 | A request that is refused with a status below 500 changes nothing. | API, responses | `once` |
| P9 | A branch takes updates while it is cut off or behind. | operating.md, A branch is down, A branch is behind | `available` |
| P10 | A full or failing disk never causes a false acknowledgement, and the branch recovers without a restart. | operating.md, A branch refuses updates | `durable`, `available` (writes are made to fail; the disk is not really full) |
| P11 | Damage to a data folder is reported, never skipped or answered from. | format.md, Recovery | not by this checker |
| P12 | A backup of a running branch is consistent, can be restored, and holds all that was acknowledged before it began. | operating.md, Backup and restore; `backup --help` | `backup` |
| P13 | Upgrading, adding a counter and converting an older folder lose nothing. | CHANGELOG, Before you upgrade; operating.md, Adding a counter | not by this checker |
| | **Answers** | | |
| P14 | A question reads each branch at one pinned snapshot in all rounds, and the answer names it. | Requirements, Promises 2 | `one-snapshot`, `exact`, `bounds` |
| P15 | An exact answer is the true top k at those snapshots, with right totals, ordered by total and then key bytes, without zeros. | Requirements, Promises 3; Interface, Questions | `exact` |
| P16 | That holds with `prefix`, `contains`, `exclude`, `suffix`, `depth` and `where`. | Interface, Questions; asking.md, Filters | `exact`, `missing-listed` |
| P17 | Every branch asked about is counted, or listed as missing with one of five reasons. | Requirements, Promises 4; Interface, Questions | `missing-listed` |
| P18 | An answer is exact just when no branch is missing; an incomplete one has no `total`, and falls by `lower`. | Requirements, Promises 4; Interface, Questions | `shape` |
| P19 | Each row's true total lies between `lower` and `upper`, and `unlisted_upper` bounds every other key. | Requirements, Promises 4; Interface, Questions | `bounds` |
| P20 | If a missing branch has no snapshot, it adds 0 to `lower`, and every upper bound is null. | Interface, Questions | `bounds` |
| P21 | A row marked `certain` is in the top k. | Interface, Questions | `certain` |
| P22 | Each `also` counter is bounded at the same snapshots and is exact in an exact answer; `answered` is exact over the branches that are not missing. | asking.md, Other counters | `also` |
| P23 | A hit ratio is right, and is given only of exact counters that every batch in the window counted. | asking.md, Other counters | `ratio` |
| P24 | A counter that some batch in the window left out is in `partly_counted`. | asking.md, What was not counted | `counted` |
| P25 | `counted_since` and `late_start` never claim more than was counted. | promises.md, Answers | not by this checker |
| P26 | `all_traffic` and `sources` are never too large, and are right in an exact answer. | promises.md, Answers | `traffic` |
| P27 | One key's totals and holders, and each point of its history, are true at their snapshots. | asking.md, One key; API | `item` |
| P28 | A branch that answers is read with all that it acknowledged before the question arrived, less `max_age`. | Interface, Questions | `fresh` |
| P29 | With all branches reachable, a question takes at most three round trips. | Requirements, Promises 5 | `rounds` (the answer's own count) |
| P30 | A missing branch that the coordinator has counted before has finite bounds, without a window or a depth, until a loss is accepted. | promises.md, Answers | `stays-bounded` (within one run of a coordinator) |
| P31 | A missing branch is bounded by its newest usable report. | Interface, Questions; promises.md, Answers | not by this checker |
| P32 | A standing question's series say what its answer says. | dashboards.md, Standing questions | not by this checker |
| P33 | `treetop top` exits with 0, 3, 2 or 1, and tables, CSV and the console never show an incomplete answer as exact. | Interface, Starting nodes; asking.md | not by this checker |
| | **Windows** | | |
| P34 | A window holds just the batches that arrived in it, which are `since_seq` + 1 to `seq`. | Interface, Questions; time.md | `windows` |
| P35 | The answer gives the window really used: `last` and `widen` move it only outwards, to the next edge. | Interface, Questions | `windows` |
| P36 | A window that overlaps a loss or its replay lists that branch as missing, for good. | operating.md, Windows and retention | `window-loss` |
| P37 | A wrong clock makes no window wrong, and a window that is no longer kept is refused, never shortened. | time.md; operating.md, Windows and retention | not by this checker |
| P38 | With a retention, every batch since `kept_since` is counted. | operating.md, Windows and retention | not by this checker |
| | **Branches that have lost data** | | |
| P39 | A branch that has lost acknowledged batches is not counted as whole until they are replayed or the loss is accepted. | Requirements, Promises 1 and 3; fleet-state.md, first line | `whole` |
| P40 | A snapshot counts only if it covers the coordinator's mark, even if new batches carry `seq` past it, and anonymous batches included. | fleet-state.md, Marks | `whole` |
| P41 | A branch that has seen a gap, or been told what it owes, stays behind at every coordinator and across restarts. | fleet-state.md, Marks; promises.md, Answers | `whole` |
| P42 | Marks outlive a coordinator's restart, reach the other coordinators, and move with a lone coordinator to an empty etcd. | fleet-state.md, What is stored | `whole` |
| P43 | A restored branch is behind until each of its producers has called and replayed what came after the backup. | `restore --help` | `restored` |
| P44 | `accept-loss` forgives only that loss; a later one makes the branch behind again. | fleet-state.md, Marks; `accept-loss --help` | `whole` |
| P45 | Once `accept-loss` has returned, no report from before the loss bounds the branch. | promises.md, Answers | `accepted-loss` |
| P46 | A branch counts again once its producers have replayed, or the loss is accepted, also while etcd is down. | fleet-state.md, Marks; operating.md, etcd is down | `recovers` |
| P47 | Two processes with one identity are never both counted. | fleet-state.md, Two processes | not by this checker |
| | **The roster and revocations** | | |
| P48 | The roster version that an answer names defines its branches; one that never connected is missing. | Interface, Starting nodes; fleet-state.md, The roster | `missing-listed` |
| P49 | A confirmed roster change is stored, reaches every coordinator, and is undone by no restart and no new coordinator with a stale file. | fleet-state.md, The roster | `roster` |
| P50 | An edit made from an outdated version is refused, so none overwrites another. | fleet-state.md, The roster | `roster` |
| P51 | A confirmed revocation lasts for good and reaches every coordinator. | security.md, Revoking a branch | `revocation` |
| P52 | A coordinator that finds etcd empty brings along what its own folder holds. | fleet-state.md, What is stored | `roster`, `revocation`, `whole` |
| P53 | If etcd comes back old or empty, the running coordinators write back all that they know within a minute. | operating.md, etcd is down | `roster`, `revocation`, `whole` |
| | **Staying up** | | |
| P54 | No node dies of itself, or fails to start after a crash. | promises.md, The fleet | `no-crash` |
| P55 | A running coordinator fails no question, also while etcd is down. | promises.md, The fleet | `available` |
| P56 | A question is answered in the end: asking again as `Retry-After` says is not refused for minutes. | Requirements ("an answer in seconds"); promises.md, The fleet; scheduling.md, The queue | `not-starved` |
| P57 | A coordinator that is too busy says so within a second, with 429 and `Retry-After`. | Interface, Questions | `refuses-soon` |
| P58 | No slow branch stalls a question: it ends within 70 s, or its `wait` and two more rounds. | Requirements, Failures 3; scheduling.md, When a round ends | `no-hang` |
| P59 | A coordinator is ready within 30 s of starting, if its store is up. | fleet-state.md, Starting, and waking | `no-hang` |
| P60 | Within two minutes of the last fault every coordinator answers exactly again, with no help but `accept-loss` for what nobody can replay. | promises.md, The fleet | `recovers` |
| P61 | An honest branch is never given a `violation`. | promises.md, The faults | `no-blame` |
| P62 | Treetop takes at most half of a link over any 20 s. | link.md, The share | not by this checker |
| P63 | A coordinator keeps to `--memory`, and a branch of 5 million keys to about 400 MB. | operating.md, Sizing; scheduling.md, Memory | not by this checker |
| P64 | Errors are `application/problem+json`. | Interface, Starting nodes | `shape` |
| | **The shipper** | | |
| P65 | Each log line counts once, through any crash and rotation. | operating.md, Access logs | not by this checker |
| P66 | The shipper replays what a branch has lost, and says so if it cannot or if it doubts a file. | operating.md, A branch is behind, The shipper doubts a file | not by this checker |
| P67 | Nothing that a web client sends stops the shipper, and one object has one key at every cache. | CHANGELOG, Fixed; operating.md, Access logs | not by this checker |
| P68 | A branch whose shipper has stopped is listed as `not_fed`. | operating.md, A branch is not fed | not by this checker |
| | **Security** | | |
| P69 | Only a branch on the roster with a valid, unrevoked certificate is admitted, and it cannot speak for another. | security.md, Links | not by this checker |
| P70 | A rogue branch can spoil only its own counts, and its share of memory and of etcd is bounded. | fleet-state.md, The border | not by this checker |
| P71 | Off loopback a node needs TLS and a token, no right implies another, and a web page cannot use a loopback listener. | security.md, HTTP | not by this checker |
| P72 | An invitation admits one machine; renewal and rotation lose no counts. | security.md, Joining, renewing and rotating | not by this checker |
| P73 | A flood without credentials costs a bounded amount, and honest peers still get in. | security.md, Floods | not by this checker |
| P74 | Hostile keys come back unchanged in JSON, and escaped everywhere else. | security.md, Keys are hostile | `exact` (JSON only) |

### Where the documents weaken the requirements

The checker counts such cases apart, under the name in the last column. They do not fail a run unless it has `-strict`.

| No. | Weakens | What the documents allow | Source | Reported as |
| --- | --- | --- | --- | --- |
| W1 | P1, P39 | A disk that is rolled back or wiped from outside is counted as whole if it lost only batches above the last mark, until that producer next sends. | promises.md, Where the promises stop; fleet-state.md, Limits | `above-the-mark` |
| W2 | P1, P39, P43 | Anonymous batches leave no gap, so those above the mark are lost unnoticed for good. | fleet-state.md, Limits | `anonymous` |
| W3 | P40, P42 | Marks are saved in the background, so another coordinator, or a restarted one, may lack the last seconds of them. | promises.md, Where the promises stop | `mark-not-shared` |
| W4 | P42, P49, P51 | If etcd or a lone coordinator loses its disk, marks, roster changes and revocations that no running coordinator holds are gone. | fleet-state.md, Limits; operating.md, A coordinator is down | `store-lost` |
| W5 | P39, P44 | Marks hold numbers, not contents: new data under a lost number hides the loss, as does a disk from before an accepted loss whose numbers were used again. | fleet-state.md, Limits | `numbers-reused` |
| W6 | P36 | A backup of a disk that had lost batches unnoticed for over a day gives older windows that lack them. | fleet-state.md, Limits | not by this checker |
| W7 | P1 | What a twin acknowledges after it is noticed is on its own disk only. Damage to the last group of batches, with a power cut, looks like an older folder. | fleet-state.md, Limits; format.md, Recovery | not by this checker |
| W8 | P19 | Bounds hold for a missing branch's last known snapshot, not for now, and are null if there is none. | Interface, Questions | counted as "unbounded answers" |
| W9 | P29, P56 | A reachable branch may be left out as `late` or `over_budget`, and a question may be refused with 429; on slow links with faults that has lasted two minutes. | promises.md, What this check does not see, The latest results | counted; `not-starved` still fails |
| W10 | P34 | A window's edge rests on two clocks agreeing, and may be off by up to a minute. | time.md, What is assumed | not by this checker |
| W11 | P55 | A coordinator that starts while etcd is down answers nothing until it is back. | operating.md, etcd is down | allowed by `available` |
| W12 | P15 | A branch that lies consistently can put any key at the top. | fleet-state.md, Limits | not by this checker |
| W13 | P65, P67 | `copytruncate`, edited logs and 20 million distinct URLs can lose, double or hold up lines. | operating.md, Access logs, Windows and retention | not by this checker |
