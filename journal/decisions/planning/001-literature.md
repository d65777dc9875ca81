# What is already known about exact top k

Before designing anything we checked what we thought we knew about TPUT and its variants. We could read abstracts, one
paper's first page, one set of slides and some source code. **We did not read any of the papers in full.** So this page
keeps apart what a source confirmed, what we can prove ourselves, and what is only our recollection.

## TPUT

There are m branches. Round 1 fetches each one's local top k, and τ is the k-th largest partial sum. Round 2 fetches every
value of at least T = ατ/m. Round 3 fetches exact values for the items whose upper bound still reaches τ.

Confirmed by the [abstract](http://crypto.stanford.edu/~cao/topk.html) of Cao and Wang, *Efficient Top-K Query Calculation in
Distributed Networks*, PODC 2004:

- It ends in three round trips on any input.
- On traces it sent 10 to 100 times less than earlier algorithms, such as the Threshold Algorithm.
- It is instance-optimal only where values fall steeply enough. It claims nothing for flat data.
- A pruning parameter below 1 changes the order of its cost: on Zipf data the optimality ratio falls from O(m²) to O(m√m).

Not confirmed: that the paper's experiments use α = 0.5, and that the parameter enters exactly as T = ατ/m. We recall
both. The independent implementations and descriptions that we found all use T = τ/m, which is α = 1. So `--plan tput`
takes α as a flag, and any comparison with it should also give its best α.

Neither gap touches correctness, which is two lines. An item that no branch reported is below T everywhere, so its total
is below mT = ατ ≤ τ. And k items are known to reach τ. The same lines show two more things:

- **Why α must be below 1.** An item reported by one branch, with value v ≥ T, has the upper bound v + (m−1)T ≥ ατ. At α = 1
  that always reaches the τ of round 1, so nothing is pruned unless round 2 happens to raise τ. Lowering α lengthens round 2
  and shortens round 3.
- **Thresholds need not be equal.** Only their sum appears in the argument.

## Its variants

| Work | Confirmed, and by what | Not confirmed |
| --- | --- | --- |
| TPAT, TPOR and HT. Yu, Li, Wu, Agrawal and El Abbadi, *Efficient Processing of Distributed Top-k Queries*, DEXA 2005 | Abstract: three algorithms that drop the assumption that all nodes' data look alike, and save bandwidth. A later abstract (Li, Li and Liu, doi:10.3778/j.issn.1002-8331.2010.18.029) names HT as "Hybrid-Threshold". | The names TPAT and TPOR, and how each works. We recall that TPAT sets thresholds from summaries of each node, that TPOR sends the leading items and lets each node derive its own threshold, and that HT mixes them and may need an extra round. |
| KLEE. Michel, Triantafillou and Weikum, VLDB 2005 | A third party's slides on the paper: a histogram at each node with a Bloom filter for each cell, three or four steps, approximate answers. The abstract of Li, Li and Liu also says that it is not exact. | Its measured gains. |
| Neumann and others, *Distributed top-k aggregation queries at large*, 2009, doi:10.1007/s10619-009-7041-z | Abstract: a scan depth for each source, chosen by a cost model over histograms, for TPUT and KLEE alike; also trees of operators, and sampling of sources. Evaluated in a packet-level simulator. | Whether its cost model knows each link's rate. If it does, splitting thresholds by link is not new either. |
| 4RUT. Fang and Yang, Journal of Computers 9(9), 2014 | First page: a fourth round trip buys a better lower bound, and so fewer bytes than TPUT. | The size of the gain. |
| Babcock and Olston, [*Distributed Top-K Monitoring*](http://i.stanford.edu/~olston/publications/topk.html), SIGMOD 2003 | Abstract: each site keeps arithmetic constraints and speaks only when one breaks. The answer stays valid within a chosen tolerance, for a tenth of the traffic of the alternatives. | That it maintains the set of leaders but not their totals, as we recall. |

## What people run

- **Elasticsearch** takes one round. Each shard sends its top `1.5 × size + 10` (confirmed in the source that suggests a
  default `shard_size`). Its reference for the terms aggregation says that both the counts and the list can be wrong, and
  the reply carries `doc_count_error_upper_bound`.
- **Druid** cuts each segment's result to max(k, 1000) before it merges them (a maintainer, in apache/druid issue 7187).
- **ClickHouse** was offered a one-round shortcut in pull request 18465. A commenter pointed to TPUT as the way to stay
  accurate, at the price of more round trips. The request was closed.
- We did not check Pinot or VictoriaLogs.

## What we take from it

- TPUT's three rounds and its proof are the frame. Classic TPUT stays as the yardstick.
- Unequal thresholds from histograms are Neumann and others' idea, not ours.
- KLEE's compact summaries are worth having only in a form that gives upper bounds. Then a collision costs bytes and never
  the answer.
- 4RUT's fourth round is ruled out: here a round costs 0.6 s, and we promise three.
- From Babcock and Olston we take memory at both ends between questions. We do not take silence as proof, since a cut
  link is silent too.
- None of the abstracts speaks of snapshots under live updates, of missing nodes, or of the slowest 1% of questions. There we
  have to measure for ourselves.
