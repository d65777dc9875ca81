# The full fleet

## The machines

2,400 branch processes, each with 5.04M counters and 3,000 updates/s of `mixed` traffic: 12.1 billion counters and 7.2M updates a second. They ran 12 to
a two-core VM, on 200 VMs, each on its own emulated link. The two coordinators had an 8-core VM each; etcd and the benchmark had their own. The VMs talk
through tunnels that use their own cores, and the same work took up to 3.6 times as much CPU on one as on another. Loading took about four minutes.

Nothing was scaled down. But six branches share a core, and a round waits for the slowest VM, so whatever costs a branch CPU looks worse here than it would in a shop.

```
treetop lab bench --branches 2400 --counters 5100000 --rate 3000 --interval 100ms … load,operators=400,first=0.01,questions=1025
```

**The schedule is ten times the reference load**, to gather 1,000 familiar questions in eight minutes. First-time questions come at the reference rate, or twice that
with faults. We rehearsed with all questions 15 times faster, and that measures something else: first-time ones alone then use up a slow link's share, and the familiar median was 2.4 s.

Every answer of a finished phase was checked in full, unlisted keys included. None was wrong.

## All branches up

At `76d30e4`. The first three tries were far worse; [71](../decisions/scheduling/071-the-coordinators-own-link.md) has them, and the fixes.

| | Target | Measured |
| --- | --- | --- |
| Familiar (1,013): median, p99 | 0.8 s, 1.2 s | 0.73 s, **0.98 s**; the goal of 0.75 s is missed |
| In one round; exact | 99%; 99.5% | 100%; 99.8% (two lacked one and three late branches) |
| First-time (12): median, worst | 3.5 s, 5 s | 1.75 s, 3.4 s |
| A 128 Kb/s link, up and down | 25% at this load | 7.1%, 4.3% |
| A coordinator | 2 cores, 8 GB at a tenth of this load | 1.1 cores, 1.7 GB |
| A branch | | 2.5% of a core, 236 MB |

Later, with the coordinators at `6bc5864`, and starting only 10 s after the faults below were lifted:

| | Target | Measured |
| --- | --- | --- |
| First-time, k = 100, one at a time (8) | median 3.5 s, worst 5 s | 2.3 s; **worst 6.7 s: a miss**. Six took 1.8 to 2.4 s, and two waited for one and the same branch. The first lacked four branches that were still reconnecting. |
| Its bytes on a 128 Kb/s link | 25 KB | 13 to 23 KB |
| First-time, k = 1,000 (2) | median 10 s | 6.6 and 7.1 s |
| The reference load for 170 s: a 128 Kb/s link, up and down | 5% | 3.1%, 2.5% |
| A coordinator then | 2 cores, 8 GB | 0.7 cores, 2.5 GB |
| Familiar questions then (35): median, worst | | 0.76 s, 2.3 s |

## With 1% failing

24 branches killed, paused, cut off or slowed at all times. The coordinators were at `6bc5864`.

| | Target | Measured |
| --- | --- | --- |
| Familiar (1,015): median, p99 | p99 1.5 s | 0.83 s, **2.52 s: a miss**; worst 12.5 s |
| First-time (25): median, worst | p99 6 s | 2.3 s, **6.5 s: a miss** |
| Healthy branches included | 99.9% | 100%, or 99.99% with no time allowed for reconnecting |
| Familiar rows certain; median gap | 95%; 1% | 100%; 0 |
| First-time rows certain; median gap | | 48%; 1.8% |

A tenth of the familiar questions took about 1.5 s, which is the patience for a branch that has not yet been found out. Sixteen took 2.1 to 2.7 s, in six bunches,
each waiting for one branch. That is the round trip of a slowed link, so we take them to be links just slowed; we did not confirm it. Nor did we find why one question waited 12.5 s for one branch.

## Three disasters

Two runs with 300 operators, of 303 and 224 questions. None failed and none was wrong. In both, every familiar row was certain.

| Fault | Before most of the fixes (`c4e301c`) | After (coordinators at `6bc5864`) |
| --- | --- | --- |
| A region of 50 cut off, for 40 and 22 s | median 0.7 to 1.0 s; worst 4.6 s | median 0.8 s; worst 1.7 s |
| Five hosts, 60 branches, lose power and their unsynced writes | all 1,554,940 acknowledged batches were there | **all 2,725,576 were there** |
| Those hosts come back | waits of up to 30 s, for 20 s | up to 4.1 s, for 35 s |
| A coordinator killed | waits of up to 15 s; the median under 1.5 s after 35 s | worst 1.3 s; all 57 answers from 2 s later on were exact |

A branch that has restarted must report every view in full, and at first every question waited for it. `0deb2f3` limits that wait to 4 s. The price
showed in the second run: one answer lacked a branch that had been back for over 30 s.

In the first run one slow link carried 51.6% of its rate for 20 s, where the limit is half. We think that the surviving coordinator took the whole share
while the dead one's bytes were still in the window. The second run peaked at 38%, but nothing that we changed rules it out.

## Left open

- For a minute or two after a coordinator starts, it plans every view afresh, and that spends the slow links' credit. Questions about cold views took up to 10 s then.
- We had time for `mixed` only.
