# The eighth check

Someone who wrote none of the code held the builds to [the list of promises](../../docs/reference/promise-list.md), while the fixes were still being merged. Every node was its own process on loopback.
The tools were those of [the seventh check](252-the-seventh-check.md), and scripts for the shipper and for rows that the checker does not see. The machine's 32 cores were shared, with loads of 60 to 350.

**In 29 random runs, with 4,909 faults and 50,034 answers, the separate checker found no promise broken that the documents do not excuse.** Ten of them fail `-strict`, and we count those excuses as bugs:
some answers, exact ones among them, still [lack an acknowledged batch](#what-is-left). Beside that, refusals were late on a starved machine, and one link was once over its share.

## What the separate checker had to learn

- An answer must go by every roster edit and revocation that any coordinator had confirmed before the question. Until now only later reads of the roster were held to that, and with a delay.
- `-splits` cuts a coordinator off from etcd with some of the branches, while another edits the roster. The 503 for want of a majority is allowed only if faults have touched both etcd and half of the branches. So P55 holds still less.
- `-key-limit` fills every other branch. One that is listed as full must have been sent that many keys. It owes all that a counted branch does, and the bounds are held to the real keys. Such an answer counts as recovery.
- `accepted-disk-returns-unheard` waited for an answer from a coordinator that has no etcd, and whose only branch is behind. That is now a 503, since such a branch does not vote. The story waits for the list of branches instead, and demands an answer after `accept-loss`.

### A second reading

Someone else read these changes, and tightened two of them.

| Change | Verdict |
| --- | --- |
| The 503 for want of a majority | Needed, but too loose. It counted a branch whose disk merely took no writes, and allowed half of one branch fewer after any roster edit. Now half is of a roster that had been sent by then, a branch off it counts on neither side, and a pause or a slow link excuses 10 s, not 20. The faults still need not overlap. |
| `/v1/item` beside a full branch | Too loose: any values up to the truth passed, even 0, and at every branch. Now only a full branch may give less than it has. |
| An answer that lists only full branches counts as recovery | Sound. Waiting cannot better it, and each claim to be full is checked. |
| `accepted-disk-returns-unheard` | Sound. Its question is still asked and judged, and the faults are the same. |
| The shipper's order, and `late_start` | Sound. Both scripts are new, and their first versions asked for what nothing promises. |

The tighter checker gave the same verdicts on the 25 whole records that have such a 503 or a full branch. They have 177 of those refusals.

## Random runs

All had `-strict`, and seeds above 9200 are new. By default there are 12 branches, one coordinator, fast links, two faults at once, and rushes of 40 questions. Each seed ran on one build only.

| Build | Seed | Minutes | Flags | Load | Faults | Answers | Excused |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `084df5d` | 3 | 4 | `-branches 24 -coordinators 3 -links slow -faults 6 -rest 1s -hour 1m` | 93 to 206 | 478 | 396 |  |
| `084df5d` | 19 | 3 | `-branches 5 -links slow -faults 0 -askers 40` | 93 to 315 | 0 | 633 |  |
| `084df5d` | 23 | 4 | `-branches 8 -faults 3 -rest 500ms -keys 2000 -hour 12s` | 93 to 203 | 216 | 1,953 | `above-the-mark` 2, `mark-not-shared` 1, `store-lost` 1 |
| `084df5d` | 24 | 4 |  | 93 to 202 | 136 | 2,737 | `mark-not-shared` 1, `store-lost` 1 |
| `084df5d` | 9006 | 4 | `-coordinators 3 -branches 6 -faults 4 -rest 500ms -keys 2000 -hour 12s -askers 6` | 93 to 202 | 243 | 1,833 |  |
| `084df5d` | 9201 | 4 | `-coordinators 3 -branches 9 -faults 3 -rest 1s` | 93 to 202 | 189 | 2,350 | `above-the-mark` 1 |
| `d29dc2a` | 9202 | 4 | `-coordinators 3 -branches 6 -splits -faults 1 -keys 2000 -hour 12s` | 134 to 119 | 113 | 4,701 |  |
| `34a245c` | 9203 | 4 | `-branches 6 -key-limit 1200 -faults 3 -rest 1s -keys 2000 -hour 12s` | 134 to 120 | 178 | 2,017 | `above-the-mark` 1, `numbers-reused` 2 |
| `088ae6e` | 8 | 4 | `-branches 24 -links slow -faults 6 -rest 1s -hour 1m -askers 20 -rush 100` | 74 to 106 | 411 | 692 | `above-the-mark` 1, `anonymous` 1, `mark-not-shared` 1, `store-lost` 1 |
| `088ae6e` | 10 | 3 | `-branches 5 -links slow -faults 3 -rest 500ms -askers 40` | 74 to 97 | 119 | 836 |  |
| `088ae6e` | 14 | 3 | `-branches 5 -links slow -faults 0 -askers 40 -rush 100` | 74 to 100 | 0 | 1,221 |  |
| `088ae6e` | 16 | 3 | `-links slow` | 74 to 93 | 95 | 497 |  |
| `088ae6e` | 20 | 4 | `-branches 5 -links slow -faults 3 -rest 500ms -askers 40` | 74 to 101 | 193 | 876 |  |
| `088ae6e` | 7200 | 4 |  | 74 to 99 | 118 | 2,987 |  |
| `088ae6e` | 7204 | 4 | `-branches 5 -links slow -faults 0 -askers 40` | 74 to 99 | 0 | 1,229 |  |
| `ea0cfe3` | 7201 | 4 | `-coordinators 3 -branches 9 -faults 3 -rest 1s` | 100 to 143 | 170 | 2,742 | `numbers-reused` 1 |
| `ea0cfe3` | 9204 | 4 | `-branches 6 -faults 4 -rest 500ms -keys 2000 -hour 12s -askers 6` | 100 to 86 | 238 | 1,443 | `above-the-mark` 1 |
| `ea0cfe3` | 9205 | 4 | `-branches 6 -coordinators 2 -key-limit 1500 -faults 4 -rest 500ms -keys 2000 -hour 12s -askers 6 -move new-first` | 100 to 143 | 245 | 1,489 | `numbers-reused` 1 |
| `6624385` | 4 | 4 | `-branches 8 -coordinators 2 -move new-first` | 87 to 335 | 107 | 1,842 |  |
| `6624385` | 7 | 4 | `-coordinators 3 -move old-first` | 87 to 332 | 116 | 1,988 |  |
| `6624385` | 7202 | 4 | `-coordinators 3 -branches 24 -links slow -faults 6 -rest 1s -hour 1m` | 87 to 332 | 427 | 369 | `above-the-mark` 2 |
| `6624385` | 9206 | 4 | `-coordinators 3 -branches 7 -splits -faults 3 -rest 1s -keys 2000 -hour 12s -rush 150` | 87 to 340 | 234 | 2,754 |  |
| `6624385` | 9207 | 4 | `-coordinators 2 -branches 8 -splits -links slow -faults 2 -hour 1m` | 87 to 347 | 157 | 735 |  |
| `a64986a` | 7203 | 4 | `-coordinators 2 -branches 8 -move new-first` | 200 to 135 | 138 | 2,515 |  |
| `a64986a` | 9208 | 4 | `-branches 8 -faults 3 -rest 1s -key-limit 1500 -keys 2000 -hour 12s` | 200 to 135 | 172 | 2,422 |  |
| `4377af9` | 9209 | 3 | `-coordinators 3 -branches 6 -splits -faults 3 -rest 1s -keys 2000 -hour 12s` | 166 to 70 | 186 | 2,648 | `above-the-mark` 1, `numbers-reused` 1 |
| `4377af9` | 9210 | 3 | `-coordinators 2 -branches 5 -splits -faults 2 -keys 2000 -hour 12s` | 166 to 65 | 89 | 3,027 |  |
| `f03f400` | 9211 | 3 | `-coordinators 3 -branches 10 -links slow -faults 0 -askers 40 -rush 150` | 139 to 117 | 0 | 735 |  |
| `f03f400` | 9212 | 3 | `-branches 10 -links slow -faults 3 -hour 1m` | 139 to 108 | 141 | 367 |  |

In an earlier run of seed 9006 a paused branch had died without a word. Its record is gone, so we cannot say why. It did not come again, in that seed or in any of these runs' 264 pauses.
Linux does send SIGHUP to a group with a stopped process when its shell ends, and in a trial that killed a paused branch silently. But it should reach the other nodes too.

## Scenarios

Nine are new. Each fails on `789d2df`.

| Scenario | On `789d2df` | On `a64986a` |
| --- | --- | --- |
| `full-branch` | 66 breaches, wrong exact answers among them | passes |
| `split-with-few`, `-half`, `-most`, `-all` | answers by the old roster | pass |
| `split-revoked-few`, `-most` | the revoked branch is counted | pass |
| `unwitnessed-change` | the change is lost without notice | fails, but the replies said `unwitnessed` |
| `added-branch-is-witness` | the change is lost without notice | fails for the first seconds |

Of the 20 older ones only `above-the-mark` fails on `a64986a`. `debt-lost-with-disk` now passes. All 29 gave the same results on `f03f400`.

## What is left

- **[Bug 20](../bugs/store/020-an-old-disk-counted-too-soon.md).** The random runs had 16 cases of a branch that was counted without an acknowledged batch. In all 16 a gap had shown the branch that it had lost data.
  It waited for the producers that it or a mark knew, and missed a quiet one. That had begun during a cut, just before the loss or while the branch was off the roster, or a lone coordinator had lost its marks too.
  This part has a cure: wait for a person after any sign of an old disk, as a restore does. Then no replay would heal a branch by itself, against P46 and P60.
- A disk that lost only unseen batches, and has had no sign of it, is counted. Only the scenario showed that.
- **[Bug 100](../bugs/fleet/100-a-change-without-a-witness.md).** A lone coordinator on an old disk is ready once the branches of its old roster are up. An added branch that knew better dialled 2 s later, and an exact answer had left it out meanwhile. It now [stays unready for 10 s](#on-the-merged-code) on a copy, which mends that scenario.
- `numbers-reused`: a batch under a number that an old disk had used for other data got 200, as P5 demands, with `differs`. No answer was wrong for it.
- Once, on `f03f400`, a branch that had been killed, wiped and forgiven within 3 s stayed `unreachable` until 20 s after the kill, while the coordinator waited for the dead process to fall silent. That is within P60.

## The lab's check

All had `--links 20000kbps/40ms --hour 12s`.

| Build | Seed | Flags | Faults | Answers | Broken |
| --- | --- | --- | --- | --- | --- |
| `084df5d` | 9301 | `--full` | 216 | 1,103 | |
| `34a245c` | 9302 | `--rogue --forgetful --answers 1500` | 397 | 2,567 | |
| `ea0cfe3` | 9303 | `--coordinators 3 --answers 2000` | 464 | 2,273 | |
| `6624385` | 9304 | `--crowds --coordinators 2 --answers 1500` | 179 | 2,042 | `refuses-soon` 571, `three-rounds` 2 |
| | | the same, on eight cores that others used too | 181 | 1,929 | `refuses-soon` 281 |
| | | the same, with first call on those cores | 158 | 1,867 | |

The first run of 9304 had a load of up to 353. Its refusals took up to 3 s, and two answers of one round took longer than two round trips. The other two runs were to find the cause, which seems to be starvation:
in a slow crowd even a request that needs neither etcd nor the scheduler took 1.35 s. So P57 does not hold on a coordinator that lacks processors.

## Upgrades

We ran the story of the seventh check from `368bc46` and from `789d2df`, with a lone coordinator and with etcd, and with either the coordinators or the branches first. The eight ways were spread over `34a245c`, `ea0cfe3` and `a64986a`.
**Nothing was lost.** A fleet that is half `789d2df` gives exact and right answers. That build also opens the newer folders, where `368bc46` refuses them; we did not check what it answers from them.
As before, a coordinator of `368bc46` does not say why it cannot talk to a new branch, so upgrade the coordinators first.

## Rows that the checker does not see

The scripts ran on `a64986a`, and the tests and the measurement of memory on `654bd7d`.

| Promise | Checked by | Result |
| --- | --- | --- |
| P2 | `TestPowerLoss`, `TestFailureThenPowerLoss`, `TestAWriteTornAtTheEndOfALogBlockIsNotDamage`, `TestFleetDBAndItsNewFoldersSurviveAPowerCut` | pass; no real power cut |
| P11 | processes: each of a branch's 54 files had a bit flipped twice, was halved, and was deleted | 121 refused starts and 95 right answers. `verify` passed 7 of those, whose totals were right; we asked about no window |
| P13 | the upgrades; no counter was added with them | kept |
| P25 | processes for `late_start`; `TestCountedSinceDoesNotBelieveTheWallClock`, `TestCountedSinceOutlivesADisk` | kept |
| P31, P32 | processes, with a branch up and killed; the lab's `newest-report` and `scraped` | kept |
| P33 | processes, for the four exit codes and three outputs; `TestTheConsoleSaysWhatTheCommandLineSays` | kept; no browser |
| P37 | the lab's wrong clocks; `TestNoStepOfTheWallClockMovesABatch`, `TestABootWithAWrongClockIsDatedAfterwards`, `TestACoordinatorWithAWrongClockMisleadsNobody` | kept |
| P38 | processes: 400 answers through five kills, while 218 keys were forgotten; the lab's `--forgetful` | kept |
| P47 | processes; the lab's twins | kept |
| P62 | `treetop lab bench` with 60 branches and two coordinators, four times; `TestTheShareHoldsOverAnyWindow`, `TestEveryReferenceLinkKeepsItsShareFromTheStart` | **65% once**, and under 44% in the other runs |
| P63 | a branch process with 5 million keys; `TestQuestionsWithALongWhereStayWithinTheMemoryLimit`, `TestAnswersThatAreReadSlowlyStayWithinTheMemoryLimit` | the branch peaked at 382 MB; the tests pass |
| P65, P66 | processes: six runs of 3 minutes and about 90,000 lines, on `486f170` and `a64986a` | kept |
| P67, P68 | processes: eight hostile URLs, and a killed shipper | kept; `not_fed` after 57 s |

The shipper and its branch were killed, stopped and paused while the log was rotated and compressed, by renaming and by `copytruncate`. In four runs the branch was also wiped and rolled back.
Each exact answer had to be a recount of some first lines of each file, and the last of all lines. A first version of that script demanded the log's own order, and failed, since a shipper that catches up does not keep it. Nothing promises that order.

The 65% was on `088ae6e`, with faults, on a policed link of 128 Kb/s up, while the emulator was up to 226 ms late. We kept no logs, and do not know the cause. The same command on `6d64b86` gave 44%.

## With 2,400 branches

One of the authors ran this later, on `60634aa`, with about 5,000 counters at each branch. The load reached 550, and the emulator did not keep time, so the run says nothing of speed.

```sh
treetop lab bench --branches 2400 --coordinators 2 --counters 5000 --rate 2 --seed 2401 load,for=1m,speed=3,spread=true \
  load,for=3m,speed=3,spread=true,faults=0.01,outage=30s,kill-coordinator=40s,revive-coordinator=30s familiar,times=3
```

All 902 answers were checked against the traffic, and none was wrong. No question was refused or failed, and answers were exact again after the faults. One link carried 58% in the first phase, which is [bug 290](../bugs/link/290-a-stall-during-the-test.md).

On that build the unchanged checker passed 14 of its 15 scenarios with `-strict`: all but `above-the-mark`. That includes `accepted-disk-returns-unheard` as it was first written ([bug 198](../bugs/fleet/198-no-answer-without-a-majority.md)).

## On the merged code

Someone else, who wrote none of the fixes, repeated the check on `958af2a` with the tighter checker, at loads of 65 to 300. **The runs found no wrong answer and no loss beyond bugs 20 and 100.** One scenario no longer ends, and a trial by hand found one more way into bug 100.

| Run | Result |
| --- | --- |
| The 29 scenarios, with `-strict` | 26 pass, now with `added-branch-is-witness`. `above-the-mark` and `unwitnessed-change` fail as before. `accepted-disk-returns-unheard` does not end. |
| Seeds 9401 to 9406, 3 minutes each, with `-strict`: one to three coordinators, slow links, `-splits`, `-key-limit`, both moves to etcd, rushes of up to 150 | 710 faults and 5,397 answers; nothing broken or excused |
| `lab check` with one coordinator (seed 9411) and with two (9412) | 794 faults and 4,861 answers; every promise kept |
| Upgrades from `368bc46` and `789d2df`, each lone and with etcd | nothing lost |
| The shipper, with renames and lost disks (seed 9407) | 55,969 lines; nothing broken |

- **`accepted-disk-returns-unheard`** gets 503 after `accept-loss`, four times out of four, and we stopped it. Since `b714547` a branch that came back behind has no vote until etcd is back, even when it is up again.
  That is [bug 198](../bugs/fleet/198-no-answer-without-a-majority.md), and no answer was wrong. The story as it was first written asks nothing there, and passes.
- **A branch can wait longer to dial than a coordinator waits for it.** In the runs, branches waited 21 times because of their file `traffic`, for up to 10 s, and all came back. But that wait can be 20 s, and a coordinator on a copy of `fleet.db` waits 10 s.
  We backed up `fleet.db`, added a branch, and restarted that branch nine times in quick succession. Then we put the backup back, and started everything. From 10 s to 22 s the answer was exact without that branch, which was running and not cut off.
  With its `traffic` deleted, the coordinator rightly refused from the start. This is [bug 100](../bugs/fleet/100-a-change-without-a-witness.md): its mend covered only a witness that dials within 10 s.
  The wait has since been raised to 25 s. Its author repeated that trial, which then gave only 503, and ran `added-branch-is-witness` and `lab check` with one coordinator (seed 20011), which passed.

Two tests that were rewritten last had a second reading.

| Test | Verdict |
| --- | --- |
| `coordinator.TestAWitnessThatHasYetToDialShowsThatTheRosterIsOld` | Sound, with the same demand. Its witness now comes back, which is easier, but no wait could pass without that. The old story's disks are one of the marked cases, and both of those still fail. The other two fail without the fix. It does not hold the wait to 10 s: its witness comes after 1 s, so a wait of 3 s passes too. The real wait also passed with a witness that came after 8 s. |
| `store.TestARequestThatWasInFlightAtAPauseDatesNoLaterBatch` | Stricter. The old story is one of its eight cases, with the seq that a real poll would carry, and each also demands an answer. All eight fail if the store ignores that seq. |

## Not checked

Security (P69 to P73), but for the lab's rogue. Real power cuts, reverts with memory, rotation that deletes files, an etcd of several members, and, by this checker, any fleet of over 60 branches. A pause that stops a machine's clocks, which only tests simulate.
On `958af2a`: the rows that the checker does not see, but for one run of the shipper; the lab's rogue and crowds; and 2,400 branches. Anything that came after that commit.
