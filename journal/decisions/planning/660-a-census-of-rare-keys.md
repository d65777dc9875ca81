# A census of rare keys, and not a filter

**A census beats a filter by far. It meets the target at 600 branches, but `compound` still misses it at 2,400.** The target is 99% exact and a first-time small p99 of 6 s,
at 2,400 × 100,000 in 4 GB. At 5 million counters it is one question in 10 s once registered, which we only worked out. No answer in any run was wrong.

## The problem

Where each winner is one shop's own, τ is 400 to 550 and there are 2,400 thresholds, so [nearly every item needs a ceiling](178-what-hard-traffic-costs.md). We compared two ways out.

- **A filter** (`3d184bd8`) gives small items cells so few that they collide, and lets the collisions spend the slack. All branches cut the ids alike, so the centre adds ranges and needs no probes. It has no state, and no new step in the proof.
- **Rarity tokens,** which the product calls [a census](../../../docs/internals/proof.md#keys-that-few-branches-hold), divide τ by the holders of a lot and not by the fleet. They are paid for beforehand.

## Bytes

`cmd/treetop-certificates` at `7225d0a4` draws 2,400 branches and gives every link the same time, with half of τ for small items. Filters are worked out from the histograms, with Poisson cells.
Tokens go through a real table, with five seconds of updates left unregistered. Cells are KB of a 128 Kb/s link, for the top 100 of all keys.

| Traffic, by requests unless said | Thresholds alone | Filter | Census | Keys refused | Registering, p90 |
| --- | --- | --- | --- | --- | --- |
| `scattered` | 64 | 31 | 3.1 | 0% | 86 KB, 129 B/s |
| by bytes | 21 | 16 | 0.9 | | |
| `compound` | 80 | 49 | 9.9 | 0.3% | 108 KB, 52 B/s |
| by bytes | 28 | 21 | 0.9 | | |
| `scattered`, and a tenth more updates on keys that never recur | 74 | 35 | 3.1 | 0% | 101 KB, 168 B/s |
| the same, in a table that has had four hours of such keys | | | 3.1 | 0% | |
| `scattered,regional=0.3` | 44 | 19 | 5.7 | 6% | 86 KB, 150 B/s |
| `scattered,overlap=0.3` | 7.9 | 2.9 | 2.1 | 24% | 86 KB, 183 B/s |
| `disjoint` | 10.5 | 6.9 | 0.2 | 0% | 162 KB |
| `buried` | 10.3 | 6.8 | 0.3 | 4% | 162 KB |
| `mixed` | 1.2 | 0.6 | 0.7 | 53% | 162 KB, 239 B/s |
| real counts: words at 50 sites | 0.4 | 0.2 | 0.3 | 6% | 49 KB, 64 B/s |
| `scattered`, 5 million counters¹ | 791 | 520 | 54 | | 2.3 MB, 4.6 KB/s |
| `compound`, 5 million¹ | 884 | 754 | 105 | | 2.9 MB, 1.9 KB/s |

¹ One branch in 24 was drawn. The census had the product's terms for that size, 2²⁸ lots of 69 holders, and every chain-wide key was taken as refused.

The best filter that we modelled (any number of cells, coarse levels, entropy coding) took 26 and 40 KB, or 442 and 656 at full size. There it is still 1.7 to 2.7 GB at the centre for one view.

## The simulation

`lab sim --cores 2 --loading 90s --settle 90s load,rushes=0s`, with 40 operators and two dashboards, one run each. At 600 branches the memory is a quarter too (`--memory-mb 1050`), with seed 661 and 293 questions in three minutes.
A cell has the share that was exact, and the p99 of those answered.

| 600 × 100,000 | `scattered` | `compound` |
| --- | --- | --- |
| before (`fa30eee2`) | 89%, 25 s | 65%, 37 s |
| shorter fingerprints and the other savings up to `e9ad2c27`, with the census switched off | not run | 56%, 37 s |
| filter (`3d184bd8`) | 95%, 28 s | 69%, 44 s |
| census, first version | 95%, 4.6 s | not run |
| **census,** for which upkeep waits, and after which prices are forgotten (`e9ad2c27`; `723b17c4`) | **100%, 3.7 s** | **100%, 4.2 s** |
| the same, with questions from the coordinator's fifth second | not run | 88%, 34 s |
| and with the census's first 90 s at the priority of questions | not run | **100%, 14 s** |

With a census the worst first-time small question took 1.5 and 1.7 s, and 3.7 s in the last row. The filter had no tuning, and its surviving cells were opened fingerprint by fingerprint, so it could do better; but not by the factor of five to ten in the bytes.

**At 2,400 branches** and 4 GB, with seed 662, `scattered` had all 203 answers of 90 s exact with the final code. Its four first-time small questions took at most 1.6 s, and first-time panels 9.2 s.
On `compound` (`6ca23d17`, two minutes) all 314 answers were exact, and views and jobs held at most 1.65 GB. But first-time small questions took 3.8 s at the median and 10.4 s at worst,
and the two dashboards, which opened together at 6 s, took up to 44 s. The census had evidently not caught up in its 90 s, and the questions then starved it. That led to the last row above.
With that mended, a run of 45 s had both dashboards and 44 of the operators' questions together. It **refused 15 of 130,** and first-time small ones took up to 27 s. The slow links then carried more down (19%) than up (12%):
one panel on the crowd had 1,300 names and 5,500 survivors.
We stopped the old build's run at this size for want of memory; [journal 215](../scheduling/215-packed-reports.md) has 78% for an earlier one.

- **With 1% failing** (`scattered`, 600 branches, seed 664), none of 129 was refused, against 42 without a census. Of small all-time answers' rows 73% were certain, against 70%. Two dashboards that opened together took up to 11 s.
- **Ordinary traffic** has no census. `mixed` and `shallow` at 160 branches gave the same waits and loads to the last digit with it switched off.
- **Real processes** (`scattered`, 120 × 200,000, seed 663): all 150 answers were exact. First-time small ones took at most 2.4 s, first-time panels 13 s and large ones 24 s. So small a fleet gains little, since its few slow links can have all the slack anyway.
- **A real store of 5 million keys,** on a busy machine, took 0.75 s to declare and 0.09 s to take the answer. A lifted report at the threshold 0 took 0.75 s on all keys, 1.8 s on the last five minutes, and 35 to 190 ms on under 100,000 items. The simulation does not charge that.

So one question at full size should take about 4.5 s of round trips and bytes on `scattered`, and 10 s on `compound`, and 1 to 2 s more at the branch. No fleet of that size was run.

## Why the census, and how it is kept safe

Only the census changes the outcome. Its price is state under an exact answer, so that state is as small as we could make it.

- A lifted report is first made true by itself, with the higher threshold. Code that knows nothing of lifts, such as archives and pieces, cannot go wrong. Only `Sum` reads the tighter form.
- The digest is a sum over the lots, which the branch works out from the set that it uses. Permits form a chain, so a branch may answer with a later one than the question knew, and keeps just one set.
- Nothing is saved. A restarted coordinator takes the census again.
- **Wear.** The holders are sized for four times the first keys, and the census is replaced when it has counted that many. Dead keys and restarts therefore add at most a third to the cost of declaring. In 4 GB the table is at most 256 MB, since more holders take the place of more lots.
  Replacing it leaves hard traffic slow for as long as the first did. We considered renewing one stripe of the ids at a time, and left it out: reports of two eras would each need their own *H*.

## What we got wrong

- We expected the filter to win, on simplicity and on journal 178's 17 KB. With one hash and real links it took 31.
- The first census still had 16 panels refused. Upkeep had warmed the view of all keys without it, and that price stayed.
- As background work the census got too little of the links that it was to relieve.
- A plan used the census for views wider than its keys, and would have set thresholds that read a branch's whole tail. We found that by reading.

## What is left

- A branch looks at every item above its threshold for each lifted question. An index of its few unpermitted keys would end that.
- Keys on disk, groups and rises get no census. Nor does a key that a whole region holds.
- On `compound` a crowd near the cut still brings thousands of names and survivors. With a census, a lower α may now pay.
