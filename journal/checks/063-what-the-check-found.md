# The long run, and every bug that the check found

## The runs

Both had 24 branches on links of 20 Mb/s and 40 ms with 0.5% loss, a real etcd, and an hour of two seconds. They ran at the
lowest priority on four cores of a very busy machine, so they say nothing of speed.

```
treetop lab check --branches 24 --coordinators 3 --faults 1000 --answers 10000 --seed 428533967
treetop lab check --branches 24 --coordinators 2 --faults 1000 --answers 5000 --seed 588978493
```

| | The long run | A later one |
| --- | --- | --- |
| the nodes' commit | 0e61459 | 448b35e |
| time | 22 min | 12 min |
| faults, not counting `accept-loss` | 2,021 | 1,052 |
| of them at coordinators, and at etcd | 137, 75 | 52, 47 |
| batches applied, replays included | 1,541,824 | 678,782 |
| answers | 10,034 | 5,100 |
| of them exact | 1,168 | 1,162 |
| familiar, first-time, TPUT, window, item | 2,764, 2,678, 736, 3,017, 839 | 1,394, 1,406, 377, 1,476, 447 |
| promises broken | 0 | 0 |

The later run was first judged to have broken `available` twice. Both were fair refusals of a window that no branch kept, and
the rule was mended ([60](060-checking-from-outside.md#rules-that-were-wrong)). Few answers are exact because several branches
are under a fault or replaying at most times. A seed fixes the batches and the draws, but not how they fall in time.

Shorter runs covered the reference links at 1% loss, links of 64 and 128 Kb/s, 36 branches, a retention, 24,000 keys that only
a full list can rank, and nodes built with the race detector, which found no race.

## After the last fixes

Someone who wrote none of the code ran the check three more times, once each and with new seeds, on eight cores of a busy machine.
Some of the engine's deadlines apply only from 32 branches, hence the larger fleets. 6bc5864 differs from 22ee67d only in how the store searches for a prefix.

```
treetop lab check --branches 24 --coordinators 2 --faults 200 --answers 2000 --seed 470471962
treetop lab check --branches 48 --faults 500 --answers 1600 --seed 943036555
treetop lab check --branches 48 --links reference --faults 750 --answers 600 --seed 849201318
```

| | 24 branches, two coordinators | 48, one | 48, one, reference links |
| --- | --- | --- | --- |
| commit | 22ee67d | 6bc5864 | 6bc5864 |
| time | 3 min 22 s | 2 min 42 s | 4 min 31 s |
| faults, not counting `accept-loss` | 333 | 486 | 731 |
| of them at coordinators, and at etcd | 17, 10 | 10, none | 14, none |
| batches applied, replays included | 194,610 | 268,994 | 455,843 |
| answers | 2,050 | 2,633 | 698 |
| of them exact | 847 | 1,338 | 163 |
| questions that failed, each at a coordinator that was under a fault | 109 | 559 | 650 |
| promises broken | 0 | 0 | 0 |

No rule asks whether a missing branch deserved it, so we searched the records. We left out `behind`, and looked for a branch that was missing with no fault
of its own in the last 30 s, and none at a coordinator in the last 10. The first two runs had none in 4,539 absences. The third had 5 in 2,615, all of one
branch with the worst link: four `late` and one `over_budget`. Three of the five questions had asked for a wait of 100 ms.

All 18 [planted bugs](062-planted-bugs.md) still match the source and compile at 22ee67d. They were not run again.

## The bugs

All five were found in the shorter runs, and mended before the long one. None lost a batch or gave a wrong total.

1. **A restarted coordinator was without most of its branches for up to 30 s.** QUIC tells a peer of a forgotten connection by
   a stateless reset, but sends none in reply to a packet of 42 bytes or less. The heartbeat was one byte. No rule caught
   this: 2,375 of 3,418 questions had failed during coordinator faults, which looked like too many. Probes are now padded (b28b0d2).
2. **A snapshot from before `since` bounded a missing branch.** The rule was applied to remembered reports, but not to one from a
   branch with a slow clock that was lost after the first round. Twice in 1,346 answers (2a28c0b).
3. **`all_traffic` could be 120 times too large**, and every share on the screen too small. A missing branch that is bounded by
   its unfiltered report added that report's whole total to a question about one prefix. Found by reading, and then confirmed in
   16 answers of an old record (6c32b84).
4. **One long question made healthy branches `restarted`.** Branches free the pins below the oldest open one, so a long question
   kept all later ones. At 128 a branch dropped the pin whose lease would end first, which was often one in use. Up to nine
   branches were missing from each of 14 answers. The answers were true, so no rule objected; a count in the summary gave it
   away. Long-lived pins are now named one by one (3d85de3), and a rule demands a cause for `restarted`.
5. **The client failed a question during a rolling restart.** One coordinator was down when asked, and the other was killed some
   seconds into the question, when the first was back. Each had had its one chance. The client now goes round again if they failed at
   different times (7f44ef6).

We expected the bugs to be in the proof, the store and the marks. None was. All five lay between parts, or in a figure that
no brute-force twin covered. Two were found by reading the summary of a run that broke no rule about them, so read it.

## After the last change

At `5b474af`, `--branches 40 --coordinators 2 --faults 200 --answers 1500`, run once: 1,543 answers under 264 faults, and no promise broken.

## Still thin

- The step that lists everything came up fewer than ten times in the runs where we counted, and `over_budget` a few dozen times.
  They rest mostly on the property tests in `internal/topk`.
- A link is cut to all coordinators at once, never to just one. A coordinator is never cut off from etcd alone.
- Twins take no updates, and no rule demands that one be reported. A twin that is counted must still give true figures.
