# The ninth check

Someone who wrote none of the code held the builds to [the list of promises](../../docs/reference/promise-list.md), while the fixes were still being merged. Every node was its own process on loopback.
The machine's 32 cores were shared, with loads of 10 to 115. The last build was `051ccf0`, which had only a short batch. The last full batch was on `a51b8b5`.

**In 26 random runs, with 3,807 faults and 28,116 answers, the separate checker found no wrong answer and no loss beyond the known issues.** But only 5 of them pass `-strict`.
In the others a branch was counted without an acknowledged batch, a coordinator gave 503, a lost store took changes with it, or a batch was dropped under a reused number. [What is left](#what-is-left) says which bug each is.

## The checker

We used the checker as it was written for `368bc46`, without the allowances of [the eighth check](255-the-eighth-check.md). So a 503 from a coordinator that was neither paused nor restarted is a breach. The random runs used a copy with three changes, which one of the authors has read since. They excuse nothing but the new version of an accepted roster.

- Its administrator runs `accept-roster`, but only after a store has lost its disk, and while every coordinator's 503 asks for it. The roster then in force may have the new version. The changes that were lost still count.
- `-unmarked` takes the file `birthmark` from a folder that is rolled back, so that it shows no more than a snapshot of the disk would.
- A node that dies has its exit status recorded.

## Random runs

All had `-strict`, and seeds above 41000 are new. By default there are 12 branches, one coordinator, fast links, two faults at once, and rushes of 40 questions. The numbers in a verdict are cases.

| Build | Flags | Faults | Answers | Verdict |
| --- | --- | --- | --- | --- |
| `4cc9ee8` | `-seed 41002 -duration 3m -coordinators 3 -branches 9 -faults 3 -rest 1s -keys 2000 -unmarked` | 159 | 2,925 | fails: broken `available` 5 |
| `4cc9ee8` | `-seed 41004 -duration 3m -branches 10 -links slow -faults 3 -hour 1m -rush 150` | 122 | 596 | passes |
| `4cc9ee8` | `-seed 41001 -duration 3m -branches 6 -faults 3 -rest 1s -keys 2000 -hour 12s -askers 6` | 131 | 1,230 | fails: excused `store-lost` 2, `accept-roster` 1 |
| `4cc9ee8` | `-seed 10 -duration 3m -branches 5 -links slow -faults 3 -rest 500ms -askers 40` | 128 | 683 | fails: excused `store-lost` 2, `accept-roster` 1 |
| `4cc9ee8` | `-seed 41003 -duration 3m -coordinators 3 -branches 6 -move old-first -rush 150 -keys 2000 -hour 12s -askers 6` | 65 | 1,541 | fails: excused `above-the-mark` 2, broken `available` 46 |
| `4cc9ee8` | `-seed 24 -duration 3m -unmarked -askers 6` | 109 | 1,335 | passes |
| `4cc9ee8` | `-seed 41006 -duration 3m -branches 8 -coordinators 2 -move new-first -keys 2000 -askers 6` | 103 | 1,650 | fails: excused `above-the-mark` 2, excused `anonymous` 1, excused `mark-not-shared` 4, excused `store-lost` 5, `accept-roster` 2 |
| `4cc9ee8` | `-seed 41005 -duration 3m -branches 16 -coordinators 3 -links slow -faults 5 -rest 1s -hour 1m` | 255 | 409 | fails: excused `above-the-mark` 1, broken `available` 5 |
| `b750857` | `-seed 41008 -duration 3m -branches 5 -links slow -faults 0 -askers 40 -rush 150` | 0 | 619 | passes |
| `b750857` | `-seed 41007 -duration 4m -branches 5 -faults 4 -rest 200ms -keys 1000 -hour 12s -askers 5 -unmarked` | 281 | 841 | fails: excused `numbers-reused` 1 |
| `b750857` | `-seed 41009 -duration 4m -branches 5 -coordinators 3 -faults 4 -rest 200ms -keys 1000 -hour 12s -askers 5` | 270 | 1,116 | fails: broken `available` 10 |
| `57af22c` | `-seed 41010 -duration 4m -branches 6 -faults 4 -rest 200ms -keys 1000 -hour 12s -askers 5` | 245 | 705 | fails: excused `above-the-mark` 1, excused `mark-not-shared` 1, excused `numbers-reused` 1, excused `store-lost` 2, `accept-roster` 2 |
| `57af22c` | `-seed 41013 -duration 4m -branches 12 -links slow -faults 4 -rest 1s -hour 1m -unmarked` | 270 | 781 | fails: excused `above-the-mark` 2 |
| `57af22c` | `-seed 41011 -duration 4m -branches 9 -coordinators 3 -faults 3 -rest 500ms -keys 1000 -hour 12s -askers 5 -rush 100` | 208 | 1,752 | fails: broken `available` 76 |
| `57af22c` | `-seed 41014 -duration 4m -branches 8 -coordinators 2 -links slow -move old-first -faults 3 -hour 1m -rush 100` | 169 | 642 | fails: excused `above-the-mark` 2, broken `available` 46 |
| `57af22c` | `-seed 41012 -duration 4m -branches 6 -coordinators 3 -move new-first -faults 3 -rest 500ms -keys 1000 -hour 12s -askers 5 -unmarked` | 200 | 1,093 | fails: excused `above-the-mark` 2 |
| `57af22c` | `-seed 41015 -duration 4m -branches 6 -faults 4 -rest 200ms -keys 1000 -hour 12s -askers 5 -losses=false` | 207 | 774 | passes |
| `a51b8b5` | `-seed 41023 -duration 3m -branches 6 -coordinators 3 -move old-first -keys 2000 -hour 12s -askers 6` | 68 | 1,742 | fails: excused `above-the-mark` 1, excused `store-lost` 2, `accept-roster` 1 |
| `a51b8b5` | `-seed 41021 -duration 3m -branches 6 -faults 3 -rest 500ms -keys 2000 -hour 12s -askers 6 -rush 150` | 126 | 1,212 | fails: excused `above-the-mark` 1 |
| `a51b8b5` | `-seed 41025 -duration 3m -branches 10 -coordinators 3 -links slow -faults 3 -hour 1m -rush 100` | 115 | 312 | fails: broken `available` 5 |
| `a51b8b5` | `-seed 41024 -duration 3m -branches 6 -coordinators 2 -move new-first -keys 2000 -hour 12s -askers 6` | 105 | 2,136 | fails: broken `available` 34 |
| `a51b8b5` | `-seed 41022 -duration 3m -branches 8 -coordinators 3 -faults 3 -rest 1s -keys 2000 -hour 12s -askers 6 -unmarked` | 112 | 1,851 | fails: broken `available` 6 |
| `a51b8b5` | `-seed 41026 -duration 3m -branches 8 -links slow -faults 3 -hour 1m -askers 20 -unmarked` | 138 | 555 | fails: excused `above-the-mark` 1 |
| `051ccf0` | `-seed 41032 -duration 100s -branches 8 -coordinators 3 -faults 3 -rest 1s -keys 2000 -hour 12s -askers 6 -rush 100` | 87 | 786 | fails: broken `available` 8 |
| `051ccf0` | `-seed 41031 -duration 100s -branches 6 -faults 3 -rest 500ms -keys 2000 -hour 12s -askers 6 -unmarked` | 73 | 470 | fails: excused `store-lost` 2, broken `available` 49, `accept-roster` 1 |
| `051ccf0` | `-seed 41033 -duration 100s -branches 6 -coordinators 2 -links slow -faults 2 -hour 1m` | 61 | 360 | passes |

Seeds 41010 to 41015 and two of the lab's runs were first started on `5f23840`. The machine's disk filled, and they ended without a verdict. We ran the same seeds on `57af22c`.

## Scenarios

The unchanged checker passed all 15 with `-strict` on `4cc9ee8`, `57af22c`, `a51b8b5` and `051ccf0`.
`above-the-mark` passes only because the branch now sees that its folder is a copy. With `-unmarked` it fails, on `b750857` and `a51b8b5`: that is bug 20. Five other scenarios with old disks pass with `-unmarked` too, on `b750857`.

## The lab's check

These are runs of `treetop lab check`, with `--links 20000kbps/40ms --hour 12s` unless the row says otherwise.

| Build | Flags | Faults | Answers | Promises |
| --- | --- | --- | --- | --- |
| `4cc9ee8` | `--seed 41101 --answers 1200` | 398 | 2,082 | kept |
| `b750857` | `--seed 41102 --coordinators 3 --answers 1000` | 341 | 1,191 | kept |
| `b750857` | `--seed 41103 --rogue --forgetful --answers 600` | 286 | 1,212 | kept |
| `5f23840` | `--seed 41104 --full` | 432 | 1,354 | one 503, while the machine's own disk was full (bug 103) |
| `57af22c` | `--seed 41104 --full` | 397 | 1,390 | kept |
| `57af22c` | `--seed 41105 --crowds --coordinators 2 --branches 8` | 103 | 1,268 | kept |
| `57af22c` | `--seed 41106 --answers 400`, on its default links and hour | 420 | 599 | kept |
| `a51b8b5` | `--seed 41107 --rogue --forgetful --answers 600` | 307 | 1,907 | kept |
| `a51b8b5` | `--seed 41108 --coordinators 3 --answers 600` | 238 | 835 | kept |
| `051ccf0` | `--seed 41109 --coordinators 2 --answers 200` | 140 | 492 | kept |

## Upgrades, and other runs

| Build | Run | Result |
| --- | --- | --- |
| `b750857`, `a51b8b5`, `051ccf0` | Upgrades from `368bc46`, `789d2df` and `fb008bc`, each lone and with etcd, node by node, among backups, restores, added counters and rotations | nothing lost and no wrong answer; on `a51b8b5` 12,114 batches and 2,864 answers |
| `b750857`, `a51b8b5` | The same three upgrades with a real shipper, and four restores each | no line lost or doubled; from `368bc46` one restore stayed behind (bug 294) |
| `b750857`, `a51b8b5` | Three etcd members and three coordinators, with cuts, splits, and old and empty disks | 71 faults and 3,955 answers; no confirmed edit or revocation lost |
| `b750857` | Reboots, paused machines and wrong clocks, with a retention | 59 faults and 2,319 answers; none wrong |
| `a51b8b5` | 6,015 answers over fixed data with hostile keys, and 500 runs of `treetop top` for CSV, against a model | none wrong |
| `57af22c`, `a51b8b5` | About 20,000 handshakes without credentials in 40 s, from 16 sources | a branch got in four times of four; the coordinator peaked at 571 MiB, and at 261 MiB with `--memory 256` |

We also ran the scripts of the first 40 reports that testers made, on `a51b8b5`. We did not run those of the later reports. These still show something:

- An old copy that is written over a folder's files, one from before the upgrade, and a folder that was moved aside and back give exact answers without an acknowledged batch (bug 20).
- A shipper with a new folder stops if it starts after the restore (bug 111).
- If etcd loses its disk during an upgrade from `368bc46`, a leftover roster stops all answers until a person acts. It no longer gives wrong ones (the cost of bug 390).
- A `fleet.db` that is put under a running coordinator is set aside and not used. It is no longer overwritten.
- A second edit of a roster file that was first sent with `treetop roster` is not applied by a restart (the cost of bug 325).

One script, for an older snapshot after a flood of questions, missed its race ten times in twelve and passed twice. That is weak evidence. The rest no longer show their bugs. Where log lines are still lost, answers now say that they are partly counted.

## What is left

- **Bug 20.** `above-the-mark`, `anonymous` and `mark-not-shared`: a branch on an empty or old disk was counted without an acknowledged batch, in exact answers too. No coordinator had seen that batch, or a lone one had lost its own disk as well.
- **`available`** is 503 from a running coordinator, in three ways. A lone one could not write to its disk (bug 103). One reached neither etcd nor most branches (bug 198).
  Or one was cut off from etcd while another confirmed a change, and refused until the cut ended. That is the cost of mending bug 17, and is now part of bug 198.
- **`store-lost`.** A lone coordinator lost its disk, and with it confirmed edits and revocations. It refused questions until `accept-roster`. P60 allows no such help: that is now part of bug 104.
- **`numbers-reused`.** A batch under a number that an old disk had used for other data got 200, as P5 demands.
- **Bug 294.** A branch was upgraded from `368bc46` and backed up. An older backup was restored and replayed to, and then the newer one. It stayed behind after a faithful replay, three times out of three. `fb008bc` did not.

No node died of itself, in over 150 pauses of branches among other faults, so we cannot say why one did before. The checker's `Pdeathsig` is unlikely: it fires when a thread ends, the checker locks none, and we saw none end in 200 s.
Two other ways would leave no word. A branch does not catch SIGHUP. And the checker itself kills a node that is not ready within a minute, and records that as a death.

[The page on the promises](../../docs/reference/promises.md) has the result for each.

## Not checked

Real power cuts, reverts with memory, a browser, expired certificates, a rogue's share of memory and of etcd, and any fleet of more than a few dozen branches. We did not try to reproduce the known issues that no run showed.
On `051ccf0`: the moves to etcd but for their scenarios, the testers' scripts, and the rows that name an earlier commit. Anything that came after it.

## After the last fix

Another tester repeated part of this on `e35aeee`, with `-strict`. The unchanged checker passed all 15 scenarios. Seed 94273, with three coordinators, passed with 108 faults and 1,621 answers.
Seed 94271, with one, broke nothing in 55 faults and 1,096 answers, but had two cases of `store-lost`.
