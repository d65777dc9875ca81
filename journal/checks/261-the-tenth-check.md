# The tenth check

Someone who wrote none of the code held `036f43a` to [the list of promises](../../docs/reference/promise-list.md). Every node was its own process on loopback.
The machine's 32 cores were shared, with loads of 10 to 195.

**In 39 random runs, with 9,271 faults and 56,103 answers, the separate checker found no wrong answer and no loss beyond the known issues.** But only 12 of them pass `-strict`.
In 14 a branch was counted without an acknowledged batch, and in 7 of those in an exact answer. [What is left](#what-is-left) says which bug each case is.
**One more promise is broken:** questions with a filter took a coordinator to twice its `--memory` (P63). That is bug 505.

## The checker

The scenarios ran on the checker as it was written for `368bc46`. The random runs used the copy of [the ninth check](259-the-ninth-check.md#the-checker), which can run `accept-roster`, with two additions that excuse nothing.
With `-pauses`, nine faults in ten at a branch are pauses. And it lists every case, so that a script can give each to a bug by its disk, its error and the faults around it.
The script left no case over. We also followed the cases of six runs through their records by hand.

## Random runs

All had `-strict`. Seeds above 52000 are new. The others are those that failed at `368bc46`, with 7201, which passed, and 9006, in which a branch once died. For 10, 14, 16 and 20 not all flags had been noted, so we chose some.
By default there are 12 branches, one coordinator, fast links, two faults at once, and rushes of 40 questions. The numbers in a verdict are cases.

| Flags | Faults | Answers | Verdict | Bugs |
| --- | --- | --- | --- | --- |
| `-seed 3 -duration 4m -branches 24 -coordinators 3 -links slow -faults 6 -rest 1s -hour 1m` | 480 | 530 | passes |  |
| `-seed 4 -duration 4m -branches 8 -coordinators 2 -move new-first` | 107 | 2,356 | fails: `available` 122 | 103, 198 |
| `-seed 7 -duration 4m -coordinators 3 -move old-first` | 128 | 2,445 | fails: `available` 52 | 198 |
| `-seed 8 -duration 4m -branches 24 -links slow -faults 6 -rest 1s -hour 1m -askers 20 -rush 100` | 378 | 711 | fails: `above-the-mark` 3, `store-lost` 3, `available` 4 | 20, 104 |
| `-seed 10 -duration 3m -branches 5 -links slow -faults 3 -rest 500ms -askers 40` | 125 | 975 | fails: `store-lost` 2 | 104 |
| `-seed 14 -duration 3m -branches 5 -links slow -faults 0 -askers 40` | 0 | 991 | passes |  |
| `-seed 16 -duration 4m -links slow` | 118 | 507 | fails: `store-lost` 2 | 104 |
| `-seed 19 -duration 3m -branches 5 -links slow -faults 0 -askers 40` | 0 | 663 | passes |  |
| `-seed 20 -duration 3m -branches 5 -links slow -faults 3 -rest 500ms -askers 40` | 132 | 575 | fails: `store-lost` 2 | 104 |
| `-seed 23 -duration 4m -branches 8 -faults 3 -rest 500ms -keys 2000 -hour 12s` | 228 | 1,834 | fails: `above-the-mark` 2, `mark-not-shared` 2, `store-lost` 5 | 20, 104 |
| `-seed 24 -duration 4m` | 139 | 2,655 | fails: `mark-not-shared` 1, `store-lost` 3 | 20, 104 |
| `-seed 7200 -duration 4m` | 124 | 2,831 | fails: `above-the-mark` 1, `store-lost` 2, `available` 512 | 20, 103, 104 |
| `-seed 7201 -duration 4m -coordinators 3 -branches 9 -faults 3 -rest 1s` | 173 | 2,381 | fails: `numbers-reused` 1, `available` 1 | W5, 198 |
| `-seed 7202 -duration 4m -coordinators 3 -branches 24 -links slow -faults 6 -rest 1s -hour 1m` | 428 | 546 | fails: `above-the-mark` 1, `available` 48 | 20, 198 |
| `-seed 7203 -duration 4m -coordinators 2 -branches 8 -move new-first` | 146 | 2,597 | passes |  |
| `-seed 7204 -duration 4m -branches 5 -links slow -faults 0 -askers 40` | 0 | 1,287 | passes |  |
| `-seed 9006 -duration 4m -coordinators 3 -branches 6 -faults 4 -rest 500ms -keys 2000 -hour 12s -askers 6` | 234 | 2,027 | passes |  |
| `-seed 52001 -duration 4m -branches 6 -faults 4 -rest 200ms -keys 1000 -hour 12s -askers 5 -unmarked` | 261 | 956 | fails: `above-the-mark` 1, `store-lost` 1 | 20, 104 |
| `-seed 52002 -duration 4m -branches 6 -coordinators 3 -faults 4 -rest 200ms -keys 1000 -hour 12s -askers 5 -rush 100` | 283 | 1,902 | fails: `numbers-reused` 1, `available` 65 | W5, 198 |
| `-seed 52003 -duration 4m -branches 6 -coordinators 3 -move new-first -faults 3 -rest 500ms -keys 1000 -hour 12s -askers 5 -unmarked` | 187 | 1,509 | fails: `available` 44 | 198 |
| `-seed 52004 -duration 4m -branches 8 -coordinators 2 -links slow -move old-first -faults 3 -hour 1m -rush 100` | 163 | 765 | fails: `available` 77 | 103 |
| `-seed 52005 -duration 4m -branches 6 -faults 4 -rest 200ms -keys 1000 -hour 12s -askers 5 -losses=false -rush 150` | 204 | 1,297 | passes |  |
| `-seed 52011 -duration 5m -pauses -branches 12 -faults 10 -rest 50ms -keys 1000 -hour 12s -askers 3` | 1,121 | 570 | fails: `anonymous` 1, `numbers-reused` 1, `store-lost` 5 | W5, 20, 104 |
| `-seed 52012 -duration 5m -pauses -coordinators 3 -branches 9 -faults 7 -rest 50ms -keys 1000 -hour 12s -askers 3` | 825 | 1,347 | fails: `available` 24 | 198 |
| `-seed 52013 -duration 6m -pauses -losses=false -branches 12 -faults 12 -rest 20ms -keys 500 -hour 12s -askers 3` | 1,437 | 752 | fails: `available` 14 | 103 |
| `-seed 52021 -duration 7m -branches 5 -coordinators 3 -faults 3 -rest 500ms -keys 500 -hour 12s -askers 5 -unmarked` | 303 | 3,046 | passes |  |
| `-seed 52022 -duration 4m -branches 3 -faults 1 -rest 1s -keys 500 -hour 12s -askers 6` | 73 | 1,934 | fails: `above-the-mark` 2, `anonymous` 1 | 20 |
| `-seed 52023 -duration 6m -branches 6 -coordinators 3 -move old-first -faults 2 -keys 500 -hour 12s -askers 6` | 170 | 2,840 | fails: `mark-not-shared` 1, `numbers-reused` 1, `store-lost` 3, `available` 328 | W5, 20, 103, 104 |
| `-seed 52025 -duration 5m -branches 3 -coordinators 2 -faults 1 -keys 500 -hour 12s -askers 6` | 67 | 3,848 | passes |  |
| `-seed 52026 -duration 4m -branches 6 -coordinators 3 -move new-first -links slow -faults 2 -hour 1m -rush 150` | 122 | 1,037 | fails: `above-the-mark` 1, `available` 15 | 20, 103, 198 |
| `-seed 593681 -duration 3m -branches 6 -faults 3 -rest 500ms -keys 2000 -hour 12s -askers 5 -rush 150` | 142 | 1,210 | fails: `store-lost` 2 | 104 |
| `-seed 593682 -duration 3m -branches 6 -coordinators 2 -move new-first -keys 2000 -hour 12s -askers 5` | 83 | 1,338 | passes |  |
| `-seed 593683 -duration 3m -branches 8 -coordinators 3 -faults 3 -rest 1s -keys 2000 -hour 12s -askers 5 -rush 100` | 148 | 1,197 | fails: `available` 18 | 198 |
| `-seed 593684 -duration 3m -branches 6 -faults 4 -rest 200ms -keys 2000 -hour 12s -askers 5 -unmarked` | 247 | 825 | fails: `above-the-mark` 1, `available` 276 | 20, 103 |
| `-seed 593685 -duration 3m -branches 6 -coordinators 3 -move old-first -keys 2000 -hour 12s -askers 5` | 92 | 1,318 | fails: `above-the-mark` 1, `store-lost` 2, `available` 172 | 20, 103, 104 |
| `-seed 593686 -duration 3m -branches 6 -faults 4 -rest 200ms -keys 2000 -hour 12s -askers 5 -losses=false` | 161 | 669 | passes |  |
| `-seed 593687 -duration 3m -branches 8 -links slow -faults 3 -hour 1m -askers 20` | 119 | 454 | fails: `above-the-mark` 1, `store-lost` 8 | 20, 104 |
| `-seed 593688 -duration 3m -branches 5 -links slow -faults 0 -askers 40 -rush 150` | 0 | 868 | passes |  |
| `-seed 593689 -duration 3m -branches 10 -coordinators 3 -links slow -faults 3 -hour 1m -rush 100` | 123 | 510 | fails: `above-the-mark` 1, `anonymous` 1, `available` 1 | 20, 198 |

A last batch, seeds 325741 to 325752, is in none of the totals. Its nine runs had 1,043 faults and 8,664 answers, and showed only bugs 100, 103 and 104. The 15 scenarios passed again, and so did three runs of the lab.

## Scenarios

The unchanged checker passed all 15 with `-strict`, twice. With `-unmarked`, `above-the-mark` fails, which is bug 20, and six other scenarios with old or empty disks pass.

## The lab's check

These are runs of `treetop lab check`, with `--links 20000kbps/40ms --hour 12s` unless the row says otherwise.

| Flags | Faults | Answers | Promises |
| --- | --- | --- | --- |
| `--seed 52101 --answers 1000` | 395 | 2,828 | kept |
| `--seed 52102 --coordinators 3 --answers 800` | 326 | 936 | kept |
| `--seed 52103 --rogue --forgetful --answers 600` | 224 | 758 | kept |
| `--seed 52104 --full --answers 600` | 251 | 1,753 | kept |
| `--seed 52105 --crowds --coordinators 2 --branches 8` | 103 | 1,425 | kept |
| `--seed 52106 --answers 400`, on its default links and hour | 360 | 593 | kept |
| `--seed 52107 --hour 48s --coordinators 2 --answers 600` | 162 | 943 | kept |
| `--seed 52108 --coordinators 3 --answers 200`, on its default links and hour | 326 | 261 | kept |
| `--seed 593691 --branches 8 --answers 300` | 145 | 666 | kept |
| `--seed 593692 --branches 8 --coordinators 3 --answers 300` | 124 | 458 | kept |
| `--seed 593690 --rogue --forgetful --branches 8 --answers 200` | 131 | 964 | kept |

## Other runs

| Run | Result |
| --- | --- |
| 100 imitated power cuts of a branch, and at about half of them of its coordinator too. Each had ext4 on a loop device, and went on from the device's blocks without the cache. | None of 34,920 acknowledged batches or 237 confirmed revocations was lost. 94 cuts lost a file that had not been synced, as they should. This imitation tears no write. |
| Eight upgrades from `368bc46`, `789d2df` and `fb008bc`, lone and with etcd, among backups, restores and added counters | nothing lost and no wrong answer |
| The same three upgrades with a real shipper, and restores | no line lost or doubled; from `368bc46` the second restore stayed behind (bug 294) |
| Three etcd members and three coordinators, with cuts, splits, and old and empty disks, twice | no confirmed edit or revocation lost; the longer run had 43 faults and 1,921 answers |
| Reboots, paused machines and wrong clocks, with a retention | 64 faults and 2,011 answers; none wrong |
| Damaged files, full disks and no descriptors, under running branches | 35 faults and 2,986 answers; none wrong |
| 6,015 answers over fixed data with hostile keys, and 500 runs of `treetop top` for CSV, against a model; the console in Chromium | none wrong; a hostile key was escaped, and an incomplete answer shown as such |
| Three branches whose certificates had expired | one renewed and was counted; the revoked one and the one off the roster could do neither |
| Twins, tokens on every route, a killed shipper, joins and rotations that were killed or on full disks | as promised |
| Restarts on shaped links of 128 to 512 Kb/s | at most 43% of a link |
| 18,000 handshakes without credentials, with `--memory 256` | a branch got in four times of four; the coordinator peaked at 262 MiB |

We ran 58 scripts of testers' earlier reports again, and compared their output with that on `a51b8b5`, leaving numbers aside. None has got worse, and those that showed bug 20 still do.

## A coordinator past its memory

Six branches had 60,000 keys each. Askers asked for `k=2000`, each time with a new `exclude`. There was no fault. The peaks are of resident memory, of which 29 MiB are the program itself.

| `--memory` | Askers | Peak, MiB |
| --- | --- | --- |
| 256 | 2, who repeat one question without a filter | 222 |
| 256 | 2 | 307, 360, 371 |
| 256 | 2, and a flood of handshakes | 372, 376, 428 |
| 256 | 16 | 406, 510, 566 |
| 256 | 2 and 16, with `GOMAXPROCS=4` | 292, 293 |
| 512 | 4 and 32 | 603, 611 |
| 1024 | 8 | 1,070 |

`Sum.Judge` in `internal/proof/verdict.go` calls `MayHave` for each row, and that builds the filter's matcher anew. Those matchers were 79% of all that was allocated, and over half of the heap in use.
A trial build that makes the matcher once peaked at 331 MiB with 16 askers, and gave about three times as many answers. With a flood as well it took 361 MiB: the limit on handshakes does not depend on `--memory`.

## What is left

- **Bug 20,** in 14 runs. A branch was counted without a batch that no coordinator had seen. Its disk had been emptied, or was an old copy that had never heard of that producer. Or a lone coordinator had lost its own disk as well.
- **Bugs 104 and 100,** in 13 runs. A lone coordinator lost its disk, and with it confirmed edits and revocations. Where it noticed, it refused questions until `accept-roster`. No change was lost with etcd.
- **Bug 198,** in 10 runs. A coordinator that could not reach etcd gave 503, since a branch had shown it a newer roster or revocation.
- **Bug 103,** in 8 runs. A lone coordinator that could not write to its disk gave 503.
- **W5,** in 4 runs. A batch under a number that an old disk had used for other data got 200 and was dropped, as P5 demands. It is what remains of bug 19, and is now bug 530.

**No node died of itself,** in 3,200 pauses of branches and 64 of coordinators, nor in seed 9006. So we still cannot say why a paused branch once did.
A stopped process runs no code, and a branch never signals itself. If it died while it was stopped, a signal from outside ended it: SIGKILL, as for want of memory, or SIGHUP with SIGCONT.
A death during the fault `writes-fail` could be silent too, since the limit on files also holds for the log. The checker records the exit status, which would tell these apart.

## The promises

One verdict differs from [the table](../../docs/reference/promises.md), so that 48 are kept and 26 are broken in some case. Four more have new evidence.

| No. | Result | Checked by |
| --- | --- | --- |
| P63 | **broken** (was kept) | filtered questions took a coordinator with `--memory 256` to 566 MiB; a branch of 5 million keys took 311 MiB |
| P2 | kept | 20 of 20 replies came after the syncs; 100 imitated power cuts lost nothing |
| P33, P74 | kept | as before, and now the console in Chromium on this build |
| P69 | kept | as before, and now expired certificates |

Every row's commit can now be `036f43a`. Runs showed P1 and P39 (bug 20), P46 (294), P49 and P51 (100, 104), P55 (103, 104, 198) and P60 (104, 294) to be broken. The other broken ones rest on the known issues alone.

## Not checked

Real power cuts and torn writes, reverts with memory, a rogue's share of memory and of etcd, and any fleet of more than 24 branches. We did not try to reproduce the known issues that no run showed. Anything that came after `036f43a`.

## On the fixes that followed

The builds `58290af`, `64a5d36`, `de71fcf` and `90f5c3e` were steps from `036f43a` to `0e3b8df`. They are not in the history, which has that work as three commits.

The checker's author left a script that repeats a part of this with new seeds: nine random runs, the 15 scenarios, three runs of the lab, two upgrades, imitated power cuts, three members of etcd, and the memory case. One of the authors ran it twice.

| Build | Faults | Answers | Runs that pass `-strict` | The others showed | Peak with `--memory 256` |
| --- | --- | --- | --- | --- | --- |
| `58290af` | 1,019 | 9,873 | 3 of 9 | bugs 20, 100, 103, 104 and 198 | 312 MiB |
| `64a5d36` | 1,196 | 9,029 | 3 of 9 | the same, 530, and the case below | 290 MiB |

Both times all scenarios passed, the lab's runs kept every promise, and no upgrade or power cut lost anything.

**One run did not recover** (`-seed 520184 -unmarked`). Its lone coordinator went back to an old disk twice, and `accept-roster` was run after each. A branch that had been away then showed six revocations that only the first write-off had seen.
The coordinator asked for the command again, which the checker's administrator runs only once for each lost disk. That is bug 104, and the cost of [bug 516](../bugs/fleet/516-an-earlier-write-off-covered-a-revocation.md).

The script's trace of system calls gave 0 of 20 for P2 on `58290af`, since it did not expect the birthmark's two syncs. Another tester read the trace, and had it tell those from the log's. It still fails if either sync of the log is taken out.

For some minutes the machine's own clock stepped by 10 s and drifted. Four runs of a developer failed then, mostly on windows and epochs. A tester laid those to the clock, for one run without proof. Four reruns broke neither rule, but showed bugs 198 and 520.

## With 2,400 branches

The command is that of [the eighth check](255-the-eighth-check.md#with-2400-branches). No answer was wrong in either run, and no link carried over 43.5%.

| Build | Answers checked | Refused in the first minute | Its longest wait | The emulator |
| --- | --- | --- | --- | --- |
| `036f43a` | 890 | 12 of 225 | 34 s | was late in the first minute |
| `de71fcf` | 845 | **56 of 225** | **97 s** | was late in the first minute |

In the second run the load reached 3,500, and other tests ran beside it. All branches share one disk here, and each now syncs twice as often, which may be why. That was not traced, so neither run says anything of speed.

## The testers

Four testers began on `036f43a`: of the core, the clients, the operator's tools and the promises. Others then attacked each group of fixes. Their finds are the bugs from 470 to 530.
**They were still finding bugs at the end**, most of them in the newest fixes. Three fixes were undone: one of bug 111, and those of 515 and 520. No tester has seen the last fix, that of bug 523.
