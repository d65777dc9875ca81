# 500. Traffic is a lookup of all keys

## The problem

In a staged incident, finding the shop with a low hit ratio took two calls and a join in Python, and nothing said how full a link was.
`sources` gives one counter as a float32, and costs a whole ranking. The sums had to be exact, in one round, and must not cost other questions anything.

## Options

| | For | Against |
| --- | --- | --- |
| `depth=1` with `also`, for each branch | nothing new | a question for each branch; up to three rounds; hosts are unbounded |
| New fields in `Ask` and `Tell`, and a job of its own | plain to read | every rule that exempts a lookup (no view, no disk wait, light in the queue) would be written twice |
| **A lookup whose id is one byte** | the scheduler, the engine and the envelope need no change; a history of a prefix comes with it | a reserved key, `item.AllKeys` |

The id of a reserved key would have done too, but a branch that did not know it would answer 0, marked exact. One byte is refused.

## Exactness

A table's total is a float64 made from 128 bits, so it is exact below 2^53. From 2^52 on, the branch walks the values instead. The first draft said 2^53, and was wrong
for a full branch, whose `(other)` is subtracted as a float. A branch whose sum passes 2^64 divided by the number of branches is `over_budget`, so no total overflows and one rogue cannot push out another.
A full branch's unnamed traffic counts where there is no prefix: "which shop?" matters most when a flood of new keys has filled it.

Whether a counter was left out is judged for each group. Judged over the answer, one old log format would have taken every ratio from the fleet.

## Cost

Three real branches of 5 million counters and 3,000 updates/s, on links of 128 Kb/s and 600 ms, with an hour of one minute, seed 5001. One sample each, on a host with a load of about 100.
The CPU is one branch's, and includes its intake and the baselines of so short an hour.

| | First: wait; CPU | Again |
| --- | --- | --- |
| `top`, k = 10, with a window | 1.50 s; 130 ms | 0.69 s |
| `traffic` | 0.63 s; 110 ms | 0.65 s |
| with a window | 1.11 s; 690 ms | 0.97 s (the window had moved) |
| with a window and a prefix | 1.09 s; 290 ms | 0.68 s |
| history of all traffic, 12 points, 4 counters | 5.7 s; 4.5 s | 1.5 s |
| history of a prefix, 24 points, 4 counters | 7.9 s; 5.9 s | 1.6 s |

The branch's memory went from 306 to 315 MB, within its cache's limit. Each new pair of window and counter is a scan of 60 to 95 ms. So a history takes `by`, which the console always gives, and which should
leave a quarter of that; it was not timed. The overview asks for its history only on a click, since 2,400 branches would otherwise scan for every console that is opened.

Not done: a total for each counter in every baseline would make all traffic free of scans. The scheduler also takes every lookup to be light, which a first history of a prefix is not.

## Checks

`TestWorkingAnIncident` runs the manual's three commands, and the console's three clicks, against real nginx, Squid and Varnish.
`treetop lab check` now asks for traffic and for histories of prefixes. Seeds 572479237 (409 faults, 45 answers about traffic), 106125856 (`--full`) and 164783213 (`--memory-keys=40`) kept every promise.
