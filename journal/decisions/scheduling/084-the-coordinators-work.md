# The coordinator's work for each question

## The problem

On real hosts the tails missed their targets because the coordinator ran short of processor time when questions came together. What it computes after
the last reply also adds directly to the wait. This entry is about `wire`, `report`, `proof` and `plan`, and not about the cost of a call. The aims were
10 µs for each branch in a familiar small question, 10 ms from the last reply to the result at 2,400 branches, and several times less for first-time questions.

## How we measured

`BenchmarkJobs` in `internal/lab/sim` runs each kind of job once against the lab's traffic, and then repeats the coordinator's half on the recorded replies.
Its questions are on all keys, which is the dearest case. A *window* question has no catalogue. We also profiled the coordinator's half of `treetop lab sim` with 400 operators.

    go test ./internal/lab/sim -run - -bench Jobs/mixed/2400 -benchtime 2s -cpu 4

**The machine was overloaded throughout**, with 20 to 115 runnable threads on 32 cores. Most of this work waits for memory, so one binary took from 14 to 18 µs for the
same question. We therefore ran each pair of designs side by side where memory allowed. Trust the ratios more than the times.

## Results

Processor time for each branch in µs, before → after. At 2,400 branches the two ran side by side. At 16,000, with 5,000 counters each, they ran in turn, and the later run had the busier machine.

| Job | `mixed`, 2,400 | `buried`, 2,400 | `mixed`, 16,000 | `buried`, 16,000 |
| --- | --- | --- | --- | --- |
| familiar, k = 100 | 35 → 15 | 143 → 49 | 27 → 13 | 115 → 40 |
| familiar, k = 1,000 | 198 → 121 | 540 → 188 | 84 → 50 | 110 → 80 |
| first-time, k = 100 | 184 → 64 | 378 → 132 | 69 → 53 | 194 → 127 |
| first-time, k = 1,000 | 567 → 344 | 740 → 493 | 183 → 170 | 681 → 476 |
| window, k = 100 | 192 → 124 | 390 → 214 | 152 → 118 | 273 → 184 |
| window, k = 1,000 | 1,237 → 750 | 1,822 → 896 | 1,040 → 768 | 855 → 535 |
| survey | 2,222 → 1,492 | 3,107 → 2,134 | 409 → 438 | 606 → 563 |
| *familiar, k = 100: ms from the last reply to the result* | 22 → 13 | 163 → 37 | 86 → 61 | 427 → 171 |
| *familiar, k = 100: MB allocated* | 16 → 11 | 50 → 37 | 94 → 68 | 340 → 240 |
| *first-time, k = 100: MB allocated* | 123 → 38 | 254 → 84 | 283 → 200 | 641 → 471 |

With the machine less busy, and before the last few changes, the first cell was 28 → 12 µs, and 11 → 5 ms. A watch takes about 2 µs for each branch, as it did.

## What we changed

| Waste | Change |
| --- | --- |
| Every ceiling was summed by fingerprint, in 256 strips that each visited every branch | Sum by bucket first (below) |
| Each branch's names were compared with the question's, twice, whenever those had changed | One `Match` for each pair of sets, with runs that are copied in bulk |
| A difference of a few bytes took three walks over the base's ceilings, and the digest a fourth | Copy in bulk, or share the slice if nothing changed. Hash memory as it lies. |
| A pair took 24 to 28 ns to decode | Two codes from one word: 15 ns. By a table, a batch at a time: 11 ns. |
| Every reply was parsed twice, to count its fields | Only one that is long enough to have too many |
| Each leader was looked up in the report by two binary searches | One walk |
| Each first-time question went through the catalogue's listings, and sorted a quarter of its keys | The catalogue sums them up once, for 24 bytes a key. Quickselect. |
| Each step of a split tried every level of every branch | Each step narrows the next |
| Leaders were grouped in maps far larger than a cache | `groups` takes a range of ids at a time |
| Peaks were found a second time to see which names were idle | Only if enough might be |

No choice of names or thresholds has changed. Seeded runs of `mixed` at 2,400 branches, and of `buried` and `churning` at 300 with 2% of them failing, gave the same waits and the same
counts of packets before and after. Those two had ample memory. Near its limit, `buried` at 2,400 ran differently; the catalogue is counted as 14 MB larger, and other rules on memory had changed too.

## The sums: five designs

1. **Strips**, as it was: about 8 ns a ceiling.
2. **Buckets, with `below` still the exact largest sum** ("Sum ceilings by bucket first, compare names once for all branches, and copy what a difference leaves alone").
   To find that largest sum it must always go through the ceilings a second time, and sometimes a third.
3. **Buckets, with `below` only a bound. Chosen.** One pass takes 2 ns a ceiling, and a second is needed only where a bucket reaches the cut. The verdict is no looser:
   it asks for peaks from the height of its other rivals, and nothing lower could show. The twin test now demands that without being handed every peak.
4. **The same, with the work shared by branch instead of by range** ("Try sharing the sums among workers by branch"). Each worker then reads long runs of memory. But each also
   needs a whole table, and they must wait for one another. Side by side it took 19.8 µs against 14.0 at 2,400 branches, and 16.9 against 18.0 at 16,000. Removed.
5. **Sums kept for each view, and updated by differences. Not built.** Peaks are a third of a familiar small question and half of a large one, so that is the most it could save.
   To be safe against overlapping questions, late replies and missing branches, it would have to compare each cover with the one that it had summed. That reads as much memory as summing does,
   unless the two are one slice, and after half a minute only about half are, judging by the bytes allocated. It would also keep old reports alive, and put a cache inside the proof. It is the next thing to try
   for views that are asked about every second.

Nor do we sum as replies arrive. `Accept` runs under the engine's lock and on any core, so the sums would lengthen the one serial stage, and their table would move from cache to cache. We did not measure that.

## Wrong guesses

- **That a coarse sum would rule out everything.** A view names whatever is above the cut, so the next items lie just under it, and chance lifts a few of their buckets over.
  On `buried` with k = 1,000 and 65,536 buckets, chance lifted over half. The number of buckets now follows the ceilings of a mean branch. Four times as many again was 20% slower for large questions.
- **That more goroutines were free.** Each visits every branch, and misses the cache there. Going from three to one saved a fifth of a small question.
- **That the arithmetic mattered.** Without the check for overflow a pass was no faster.

## What is left

- The aim of 10 µs is missed as measured here, and first-time large questions gained less than twofold. Over a third of their time goes to decoding pairs. That is serial by its format: faster would need
  the quotients and the low bits in separate streams, and so a new protocol.
- The view's next guess is made before the result is handed over. When it splits the thresholds anew, that adds about 135 ms at 16,000 branches.
  It could follow the answer, as a task of its own.
- A survey still takes 3 s, half of it in building the catalogue.
