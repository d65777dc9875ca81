# What hard traffic costs, and why its row is still missed

**The rows `scattered` and `compound` are missed at 2,400 branches × 100,000 counters.** They are to be 99.9% exact, with a first-time small p99 of 6 s.
Memory loses most of the questions, and the slowest links lose the rest. All figures are simulated, with seed 5, 40 operators and two dashboards, and no answer was wrong.

| `lab sim --settle 45s load,rushes=0s` | Questions | Exact | First-time small, median | Held by views and jobs |
| --- | --- | --- | --- | --- |
| `scattered` at `368bc46`, 3 minutes | 104 | 56% | 21 s | 3.5 GB |
| `scattered` now | 104 | **84%** | 2.9 s | 3.6 GB |
| the same for 4 minutes, with `--memory-mb 12000`, a little earlier | 173 | **98.8%** | 2.0 s; the worst answered took 12 | 6.6 GB |
| `compound`, 3 minutes, a little earlier | 104 | **47%** | 28 s | 4.5 GB |

## The arithmetic

On `scattered` a branch has 35,000 items on average, most of them requested once. Each winner is one branch's own, so for the top 100 by requests τ is only 420 to 550.

1. Thresholds are whole numbers, and sum to less than τ. So **at least 1,850 of the 2,400 branches have the threshold 0,** and send a ceiling for every item.
2. A ceiling takes about 1.5 bytes on the wire, and 4 in memory. One view of all keys by requests was 120 MB at the port, and is about 300 MB in memory. By bytes it is about 200 MB.
3. That run's operators and dashboards asked for eight such views: two counters, each for small k, large k and two windows. That is 2 GB, and a question on one holds a second copy.
   The limit of 4 GB leaves 2.2 GB for all views, jobs and catalogues. So views are evicted between polls, and each poll fetches whole reports again.
4. About 400 links have 128 Kb/s on the way up. A threshold of 1 for them all would take over three quarters of τ, and [from 0.72 the survivors cost more than the ceilings](112-hard-traffic.md#what-failed).
   So many send everything: 64 KB by requests and 34 KB by bytes, at the 90th percentile.
5. A dashboard's two panels on all keys thus take 98 KB of such a link, of the 160 that 20 s allow, when it opens and at every step. A first-time question that comes then cannot end in 6 s.

`compound` has half as many items again, and its reports take 87 and 46 KB.

## Two designs that we tried

| KB from a slow link, 90th percentile, for the first view of all keys | `scattered`: requests, bytes | `compound`: requests, bytes | |
| --- | --- | --- | --- |
| as it is | 64, 34 | 87, 46 | |
| the slow links take more of the slack: fast ones are not held to the median's ceilings | 64, 30 | 87, 40 | 10 to 13% more at the port by bytes, and in memory |
| fingerprints of 21 bits (`plan.Fleet.Bits`) | 47, 27 | 66, 37 | no less memory; eight times the strangers under each survivor |

Each is a change of one line, and neither was kept. The first gains nothing by requests, where the fast links' thresholds are 0 already. The second leaves memory as it is, and memory is what loses the questions.

## This is no bound on all proofs

A branch need not say which items it holds. It need only rule out nearly all that it does not. A filter that wrongly passes a share *p* of them costs log₂(1/*p*) bits an item, and adds about 1.5 *p* to an item's bound.
For 2,400 branches and half of τ, *p* is 0.07: four bits an item, or 17 KB. The slowest links could take more of the slack, and send under 10 KB.
And since counters only grow, the coordinator could keep one table of those sums for each view, of a few MB, in place of every branch's part.

That would be a new kind of report, with a new step in the proof and a running sum that could go wrong. We have not built it. At the full 5 million counters it too would take megabytes of every link.
Until then, a fleet with such traffic needs a larger `--memory`, or dashboards on prefixes.
