# The seventh check

Someone who wrote none of the code held the builds to [the list of promises](../../docs/reference/promise-list.md), while the fixes were still being merged. Every node was its own process on loopback.
The tools were the separate checker, which was written from the documents alone, `treetop lab check`, and an upgrade from `368bc46`.

**Once the [histories](../bugs/store/019-lost-numbers-used-again.md) were in, every answer was true of the snapshots that it named.** But the documents excused many answers that lacked an acknowledged batch, and we count those as bugs too.
Four of their causes have been mended since, and the others are [below](#what-is-left). The last trial merge had only the scenarios, the upgrade and two random runs.
Someone else then [repeated the check on the merged code](#on-the-merged-code). No answer was wrong there either, but `refuses-soon` was broken, and the lab's check misjudged `roster`.

A lettered build is a trial merge, and no commit:

| Build | Made of |
| --- | --- |
| A | `2ab63ce`, `ab9fb24` and `5611220` |
| B | `db14401`, `dbd301d`, `b65e73f`, `1a27223` and `5aa1e27` |
| C | `1f42245`, `12f50ac`, `16140b9`, `9c4d6f8` and `7dd16b3` |
| D | `62e96bb`, `ea08362`, `108bd41`, `ee71a34` and `a57b6be` |

## What the separate checker had to learn

Some fixes trade availability for a right answer, so promises P46, P55 and P60 no longer hold word for word. The checker now allows just this:

- A 503 for an outdated roster, if another process made a change, and etcd was out of reach or the store was lost since.
- A 503 for marks that cannot be saved, while that coordinator's writes fail and it has no etcd.
- `treetop accept-roster`, once every coordinator has been out of date for longer than catching up takes. It forgives only older changes that a lost store held.
- `restore --no-new-producers` where that is true. Any other restore waits for `accept-loss`.

## Random runs

All had `-strict`. By default there are 12 branches, one coordinator, fast links, two faults at once, and rushes of 40 questions. The machine had 32 cores, and the load is that at a run's start and end.
The first three rows used the unchanged checker, which takes those 503s for failures and never accepts a roster. Seeds above 9000 are new.

| Build | Seed | Minutes | Flags | Load | Faults | Answers | Broken | Excused |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `2ab63ce` | 9001 | 3 | `-coordinators 3 -branches 9 -faults 3 -rest 1s` | 51 to 109 | 148 | 1,951 | `window-loss` 1 | `above-the-mark` 1 |
| `2ab63ce` | 9002 | 3 |  | 51 to 113 | 88 | 688 | `available` 1,051, `recovers` 1 | `store-lost` 2 |
| `ab9fb24` | 9003 | 3 | `-branches 9 -faults 3 -rest 1s` | 59 to 104 | 150 | 1,613 | `available` 535, `recovers` 1 |  |
| A | 4 | 3 | `-branches 8 -coordinators 2 -move new-first` | 119 to 166 | 81 | 1,708 |  |  |
| A | 23 | 3 | `-branches 8 -faults 3 -rest 500ms -keys 2000 -hour 12s` | 119 to 166 | 162 | 1,904 |  | `above-the-mark` 2, `store-lost` 2 |
| A | 9004 | 3 | `-coordinators 3 -branches 9 -faults 3 -rest 1s` | 119 to 155 | 164 | 3,116 |  | `above-the-mark` 2, `anonymous` 1 |
| `7d8a67e` | 3 | 4 | `-branches 24 -coordinators 3 -links slow -faults 6 -rest 1s -hour 1m` | 135 to 117 | 470 | 345 |  |  |
| `7d8a67e` | 7 | 4 | `-coordinators 3 -move old-first` | 135 to 114 | 129 | 3,265 |  |  |
| `7d8a67e` | 14 | 3 | `-branches 5 -links slow -faults 0 -askers 40 -rush 100` | 185 to 179 | 0 | 1,230 |  |  |
| `7d8a67e` | 19 | 3 | `-branches 5 -links slow -faults 0 -askers 40` | 185 to 175 | 0 | 639 |  |  |
| `7d8a67e` | 7204 | 4 | `-branches 5 -links slow -faults 0 -askers 40` | 185 to 190 | 0 | 1,322 |  |  |
| `7d8a67e` | 9005 | 4 | `-branches 6 -faults 4 -rest 500ms -keys 2000 -hour 12s -askers 6` | 135 to 131 | 242 | 1,602 |  | `above-the-mark` 1, `anonymous` 2, `mark-not-shared` 2, `store-lost` 7 |
| `812e970` | 8 | 4 | `-branches 24 -links slow -faults 6 -rest 1s -hour 1m -askers 20 -rush 100` | 114 to 69 | 388 | 676 |  | `above-the-mark` 4, `anonymous` 3, `store-lost` 3 |
| `812e970` | 24 | 4 |  | 114 to 68 | 144 | 2,943 | `recovers` 1 | `above-the-mark` 1, `numbers-reused` 1 |
| `812e970` | 9006 | 4 | `-coordinators 3 -branches 6 -faults 4 -rest 500ms -keys 2000 -hour 12s -askers 6` | 114 to 73 | 248 | 1,778 |  | `above-the-mark` 1 |
| `373b156` | 7200 | 4 |  | 50 to 207 | 118 | 2,929 |  | `above-the-mark` 1 |
| `373b156` | 7201 | 4 | `-coordinators 3 -branches 9 -faults 3 -rest 1s` | 50 to 207 | 185 | 2,653 |  | `numbers-reused` 2 |
| `373b156` | 7203 | 4 | `-coordinators 2 -branches 8 -move new-first` | 50 to 207 | 138 | 3,343 |  |  |
| B | 20 | 4 | `-branches 5 -links slow -faults 3 -rest 500ms -askers 40` | 163 to 172 | 176 | 944 |  |  |
| B | 7202 | 4 | `-coordinators 3 -branches 24 -links slow -faults 6 -rest 1s -hour 1m` | 163 to 175 | 424 | 485 |  | `above-the-mark` 1 |
| B | 9007 | 4 | `-coordinators 2 -branches 6 -faults 4 -rest 500ms -keys 2000 -hour 12s -askers 6` | 163 to 161 | 267 | 909 | `available` 2 |  |
| B | 9008 | 4 | `-coordinators 3 -branches 6 -move new-first -faults 3 -keys 2000 -hour 12s -rush 150` | 163 to 169 | 143 | 2,914 |  | `above-the-mark` 1 |
| `dbd301d` | 10 | 3 | `-branches 5 -links slow -faults 3 -rest 500ms -askers 40` | 159 to 109 | 129 | 804 |  |  |
| `dbd301d` | 16 | 3 | `-links slow` | 159 to 125 | 95 | 481 |  | `store-lost` 3 |
| `dbd301d` | 23 | 3 | `-branches 8 -faults 3 -rest 500ms -keys 2000 -hour 12s` | 159 to 127 | 162 | 1,965 |  | `above-the-mark` 2, `numbers-reused` 1, `store-lost` 4 |
| C | 9009 | 3 | `-coordinators 3 -branches 8 -move old-first -faults 3 -rest 1s -keys 2000 -hour 12s` | 88 to 85 | 147 | 1,050 |  |  |
| C | 9010 | 3 | `-branches 6 -faults 4 -rest 500ms -keys 2000 -hour 12s -askers 6` | 88 to 83 | 187 | 1,242 |  | `above-the-mark` 1, `anonymous` 1, `mark-not-shared` 2 |
| C | 9011 | 3 | `-coordinators 3 -branches 10 -links slow -faults 0 -askers 40 -rush 150` | 88 to 82 | 0 | 655 |  |  |
| D | 9012 | 3 | `-coordinators 3 -branches 9 -faults 3 -rest 1s` | 30 to 13 | 135 | 1,240 |  |  |
| D | 9013 | 3 | `-links slow -branches 12 -faults 3 -hour 1m` | 30 to 11 | 141 | 220 |  | `above-the-mark` 1, `mark-not-shared` 1, `store-lost` 2 |

- Seed 9001's `window-loss` is from before the histories. We did not trace it, and it did not come again.
- Seed 24 needed `accept-roster` twice, because a branch with a newer stamp dialled just after the first. The checker had wrongly taken the first to cover that. Mended, it gives `store-lost` instead.
- In seed 9007 two questions got 503 within a second of etcd's return, although the only change was their own coordinator's.
- With 40 askers on slow links and no faults, a question was refused for at most 69 s in seeds 14, 19 and 7204. At `368bc46` it was over 120 s.

## Scenarios

On D, 14 of the 15 older scenarios pass. `above-the-mark` does not. On `2ab63ce`, `duplicate-then-gap`, `old-disk-hides-anonymous`, `replay-after-accept` and `numbers-reused` still failed too.
We traced the excused cases of the random runs, and made five more:

| Scenario | What went wrong | Failed on | On D |
| --- | --- | --- | --- |
| `edit-before-witnesses` | A coordinator on an empty disk served its stale roster and revocations, and confirmed an edit, before any branch had dialled. | `7d8a67e` | passes |
| `rollback-while-behind` | A disk went back to a copy from while it was behind, and did not wait again for the producers that had called before that. | `7d8a67e` | passes |
| `old-disk-with-anonymous` | A disk that knew itself to be old did not doubt its anonymous batches. | `812e970`, B | passes |
| `sibling-disk-returns` | An old disk took its own last batches of a producer for that producer's call. | `373b156`, B | passes |
| `debt-lost-with-disk` | A gap showed a loss, a coordinator listed the branch as behind, and the disk went back once more. The debt went with it. | B | fails |

## What is left

- A disk that lost only batches which no coordinator had seen is counted until a producer's gap shows it. It has the same bytes as one that was never sent them.
- A branch that knows of a loss is counted without a producer that neither its disk nor a mark knows. This was the commonest case. Only a person's word after every loss would cure it.
- `debt-lost-with-disk` could be cured by raising the mark with what a branch says that it owes. It is [bug 173](../bugs/fleet/173-a-debt-lost-with-its-disk.md).
- A lone coordinator that loses its disk loses its marks, and a branch's loss at the same time may go unnoticed. Every `mark-not-shared` case followed such a loss of the store.
- A batch under a number that an old disk has used for other data gets 200 as a duplicate, and is dropped (seed 7201).

## The lab's check

| Build | Seed | Flags | Faults | Answers | Broken |
| --- | --- | --- | --- | --- | --- |
| `7d8a67e` | 9101 | | 662 | 1,799 | |
| `812e970` | 9102 | fast, `--coordinators 3 --answers 3000` | 825 | 4,046 | |
| `dbd301d` | 9103 | fast, `--crowds --coordinators 2 --answers 1500` | 154 | 1,896 | `missing-listed` 6 |
| C | 9104 | fast, `--rogue --forgetful --answers 1500` | 568 | 2,892 | `one-snapshot` 4,376 |

*Fast* is `--links 20000kbps/40ms --hour 12s`. In both failures the check expected what the nodes did before the histories. It has since been mended for both, and both were [run again](#on-the-merged-code).

- In 9103 a producer skipped a number on purpose, just after a duplicate at a restarted branch. That now counts as a loss, so the branch was behind until the number came.
- In 9104 every case is a receipt of the rogue, which had begun a new epoch. It seems that its false replies raised its own mark, and that it took this for a revert with memory.

## The upgrade

Ten branches of `368bc46` ran with numbered and anonymous producers, two shippers with rotated logs, backups, a roster edit, a revocation, an accepted loss and an open one.
All were killed under load, and one disk was wiped. Old and new nodes then ran together, then only new ones, and the old backups were restored. Every key's requests were compared with what had been sent.

On `dbd301d` we ran a lone coordinator and two with etcd, with either the coordinators or the branches upgraded first. On D we ran both with the coordinators first, and on A one of each order.

- **Nothing was lost.** A closed window kept its answer, the roster and revocation held, and the wiped branch was behind until its replay. The old build refuses the converted folders.
- A new coordinator, and a branch of either build, say why they cannot talk. **An old coordinator does not.** It shows a new branch as not connected, and logs that too many processes use its identity. So upgrade the coordinators first.
- The saved views are dropped, so a branch has no bounds until it has been upgraded.

## On the merged code

The build was `c6f6f08`. The first runs went side by side on ten cores, which they shared with a full CI run. The machine's load was 23 at the start, and up to 110.

| Run | Flags | Faults | Answers | Broken | Excused |
| --- | --- | --- | --- | --- | --- |
| Seed 9014, 4 minutes | | 113 | 1,987 | | |
| Seed 9015, 4 minutes | `-coordinators 3 -links slow -faults 3 -hour 1m` | 160 | 679 | | `above-the-mark` 2 |
| Seed 9016, 4 minutes | `-coordinators 3 -branches 8 -move old-first` | 125 | 2,304 | | |
| The lab's check, 9103 | as above | 160 | 2,799 | `refuses-soon` 796 | |
| The same, with the cores sampled | as above | 143 | 1,876 | `refuses-soon` 372 | |
| The lab's check, 9104 | as above | 513 | 1,834 | `roster` 24 | |

- **18 of the 20 scenarios pass** with `-strict`. `above-the-mark` and `debt-lost-with-disk` still give an exact answer without an acknowledged batch. The 14 shorter ones about branches' disks and losses had the same results on `635dbd3`, which changes the store.
- Seed 9015 fails `-strict`. Incomplete answers counted a rolled-back branch without a producer's first batch, which no coordinator had seen.
- The upgrade, with etcd and the branches first, passed 126 of its 127 checks, and nothing was lost. The other is the old coordinator, which does not say why it cannot talk.
- The earlier failures of 9103 and 9104, `missing-listed` and `one-snapshot`, did not come again.

**`refuses-soon` is broken by the coordinator.** In the first run of 9103, 782 refusals took between 1 and 1.7 s, and 14 took 25 s.
With etcd, a question first waits up to 2 s for a read of the roster. After half a second `vouched` sets `Admitted`, so that the question is queued instead of refused.
But it sets that on a copy. If the scheduler then finds no pin for the question, or drops it at its last moment, `afterHolding` does not see the flag, and the refusal leaves as a late 429.

A trial test that stalls etcd got 121 such refusals of 276 questions. For the runs themselves the cause is by reading. Some slow crowds came while etcd was down, and others while the coordinator's threads waited for a core several times as long as they ran, so starvation had a part.

We tried passing the flag back, which makes those refusals 503, as they are after a start. The trial test then passed, and 9103 kept `refuses-soon`, at a lower load of 32 to 19.
But it broke `available` 78 times in 135 faults and 2,354 answers, all with that 503, in one crowd while etcd was being wiped. So that only renames the refusal. A cure must refuse before the wait for etcd, or answer after it.

**`roster` was misjudged by the check.** The logs show that all 24 answers went by the roster that they named.

- In 19, an edit had stored version 2, and the coordinator was killed before it confirmed that. Three minutes later a wiped store gave out version 2 again, and the judge held the early answers to that later edit. With a trial change that leaves out what was confirmed after a lost store, the same record has only the other five.
- In those, `accept-roster` made version 10, and waited 3 s for the branches. An edit made version 11 meanwhile, and the reply named that, as what was now in force. So the check never learned of version 10.

None of the trial changes is in either build.

## Not checked

Power cuts, damaged files, security, the console, a link's share, memory, and any fleet of over 24 branches.
