# Reports are kept packed, and hard traffic is now limited by the links

**The rows `scattered` and `compound` are still missed,** at 2,400 branches × 100,000 counters. But most of the questions that [memory lost](../planning/178-what-hard-traffic-costs.md) are now answered.
All figures are simulated, one run each, with 40 operators and two dashboards. No answer was wrong.

| `lab sim --settle 45s load,rushes=0s,for=3m`, 2,400 branches | Exact before | Exact now | First-time small: median, before and now |
| --- | --- | --- | --- |
| `scattered`, seed 215 | 69% | 93%¹ | 10.0 s, 3.0 s |
| `scattered`, seed 5 | 84%² | 98% | 2.9 s, 1.3 s |
| `compound`, seed 5 | 47%² | 78%³ | 28 s, 21 s |
| `buried`, seed 215 | 100% | not run | 0.88 s (worst 2.4) |
| `disjoint`, seed 216, 2 minutes | not run | 100%¹ | 1.0 s (worst 1.5) |

¹ Without the last change below. ² From journal 178. Runs ¹ and ³ still had questions on large views take turns, which was later removed. The other runs "before" are of `963f43d`.

## The problem

We printed every job's memory and link time. A view of all keys took 200 to 310 MB, of the 2.3 GB that views and jobs may hold. When a dashboard opened, its jobs evicted every idle view, guesses included.
The next poll was then a first-time question again, filled the slow links again, and was refused.

To find how much memory would be enough, we scaled the fleet and its memory down to a quarter (`--branches 600 --memory-mb 1050`, seed 215, 4 minutes, 258 questions).

| Exact answers | `scattered` | `compound` |
| --- | --- | --- |
| before | 200 | 181 |
| before, with twice the memory for views and jobs | 247 | |
| before, with no limit to speak of | 248 | |
| packed reports | 227 | 234 |
| and small guesses are never evicted, and questions on a large view take turns | 235 | 226 |
| and the counters take turns at surveys | **247** | **242** |
| the same with fingerprints of 21 bits | 248 | |

## What we changed

**Values and ceilings are packed** in blocks of 64, with as few bits as each block needs (`proof/packed.go`). A ceiling takes 2 bytes by requests and 2.7 by bytes, where it took 4. Zeros take next to nothing, so the shared array of zeros has gone.
Packing rounds nothing, so the proof, the digest and the wire are as they were.

It costs processor time. Applying a difference to an ordinary report takes 6 µs where it took 2.6, of about 160 µs for the whole read, and the report takes 2.0 KB where it took 4.7.
For 35,000 ceilings it takes 210 µs where it took 45. Summing a ceiling takes 4.5 ns where it took 3. The simulation's costs were raised to match.
We had hoped that a smaller heap would pay for that, but have not measured it on real hosts.

**Guesses stay** while they take under a sixteenth of the memory. Evicting them freed almost nothing.

**The counters take turns at surveys,** once both have a catalogue. Young counters are surveyed often, and two surveys held a quarter of the memory for a minute.

**A report is counted once.** Making room measured every view again, so the reports of a running job counted both for the job and for its view. That added up to 600 MB just when memory was short.
And a second round of reports was charged for a copy of the first. This took `compound` at full size from 64% to 78%.

Ordinary traffic is no slower. With 400 branches, 400 operators and memory scaled down (seed 217), every median was the same or lower, and the busiest link fell from 39% to 31%.
With 1% of 200 branches failing (seed 218), each class's certain rows were within 0.3 points of before.

## What we tried and did not keep

- **Questions on a large view take turns,** so that each does not hold a copy (`8b5ea39`). Without it, 247 and 224 answers were exact; with it, 247 and 226 (`scattered` as above; `compound` with seed 5, 236 questions).
- **No reading ahead for a large view unless it fits.** 225 in place of 226. It was one line, and never committed.
- **Fingerprints of 21 bits.** The median first-time panel fell from 12.8 to 8.9 s, but the same ten panels were refused. In a fleet of 2,400 each survivor would also bring 40 strangers.

We did not build the table of sums that journal 178 describes. It would end the need for memory. But it is a running total that differences, restarts and overlapping questions must all keep right,
and the proof now has no such state. Nor would it alone answer the questions that are left.

## Why the rows are still missed

In `scattered` with seed 215, 13 of the 14 refusals come in the 18 s after the first dashboard opens. In the small fleet, no amount of memory saved those ten panels.
Its first poll takes about 36 s of the slowest links' share, and the second dashboard opens 8 s later and needs about 25 s. That is 61 s of work,
and the second dashboard's budget ends after 28 s. Shorter fingerprints save only a quarter.

In `compound` with seed 5, one panel on all keys by requests takes 20 s of the slowest links by itself, so no first-time question on it can end in 6 s. Its two dashboards also still overfill the memory:
six views of all keys take 1.2 GB packed, and the next windows of four of them 0.8 GB more.
