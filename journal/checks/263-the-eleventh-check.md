# The eleventh check

Three testers who had written none of the code ran it, one after another. Every node was its own process, and most disks were in memory. The machine's load was 30 to 1,000.

| Build | Random runs | Their faults | Their answers | Pass `-strict` | Scenarios that pass | Runs of the lab that kept every promise |
| --- | --- | --- | --- | --- | --- | --- |
| `0e3b8df`, before the fixes | 71 | 8,879 | 48,796 | 14 | 15 of 15, four times | 16 of 28 |
| `a6de41f` and `984b297` | 20 | 2,557 | 15,638 | 7 | 30 of 30 | 7 of 8 |
| `48fa64b` | 10 | 1,307 | 8,694 | 5 | 15 of 15 | 4 of 4 |

No answer was false of the snapshots that it named. But exact answers did lack acknowledged batches, by bugs 20 and 530, and at first by 571 and 572.

- **On `0e3b8df`** it found bugs 546, 571, 572 and 575, and a case of 224. Late refusals, slow replays and slow timed questions were laid to the starved machine, without proof.
- **On `a6de41f`** it found bug 577 and a case of 222. Bugs 20, 100, 103, 104, 198 and 530 showed.
- **On `48fa64b`** it found nothing new. Bug 20 showed in one run, 103 in three and 198 in two. Eight of those 503s came just after a cut, or before the change was confirmed, and the README now says so.

Each also ran stories: upgrades from `368bc46` and `036f43a` with old folders, ledgers, outboxes and backups, imitated power cuts, full disks, damaged files and added counters. Nothing was lost.
On `a6de41f` there were stories for P62, P63, P67, P68 and P71 to P73 too, and none broke its promise. The busiest 20 s took 46% of a link, and a branch of 5 million keys peaked at 354 MiB.

## With 2,400 branches

One of the authors ran [the eighth check's command](255-the-eighth-check.md#with-2400-branches) on `48fa64b`, with nothing else on the machine. All 878 answers were checked, and none was wrong. No link carried over 42.4%.
In the first minute 24 of 225 questions were refused. With the faults and the killed coordinator none was, and the longest wait was 55 s. Just after the faults, two of six answers were still incomplete, though they had every branch that the lab held to be healthy.
The emulator did not keep time, so the run says nothing of speed.

## The checker

It is a copy of the separate one. Two second readers compared them, and got the same verdicts on nine saved records.

- It is stricter about confirmed edits, and about a coordinator's own marks.
- Its administrator runs `accept-roster` after a store has lost its disk. So `recovers` does not show that no person is needed.
- In some runs its producers follow the guide, and know when a branch has restarted. Those miss bug 572, and bug 20 in mid-replay.
- It gives each case to a known bug by broad conditions. The last check's cases were traced by hand, and only some of the earlier ones.

## Not checked

Real power cuts and torn writes, reverts with memory, an etcd of several members, floods that answer a Retry, signing in, and clocks that differ between coordinators.

Three processes of one tester ended within two minutes, of two builds, with nothing in the two logs that were read. We do not know why. No node died in any run of the checker.

## The testers

Three began on `0e3b8df`: of the core, the clients and the operator's tools. They made 15 finds. Ten more attacked the fixes and read the changed tests, mostly for 10 to 30 minutes.
Most of them found a regression. Those were mended or undone, or are among the known issues. The second fix of bug 520 was undone, and so were parts of those of 490 and 566.
