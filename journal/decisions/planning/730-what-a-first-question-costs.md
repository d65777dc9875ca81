# 730. What a first-time question costs the coordinator

## The problem

A rush has 45 small first-time questions and five large ones within 15 s. At 2,400 branches a small one took 0.3 to 0.5 s of a core and a large one 1 to 2 s, before any call or packet ([630](../scheduling/630-what-a-reply-costs.md)).

## The roofline

A first report for k = 100 had 280 values and 1,440 ceilings. Decoding, hashing, storing and summing a number should take about 12 ns on these hosts, so a branch should cost 20 µs, and 120 at k = 1,000.
The guess needs one pass over the catalogue's two million entries, or 3 µs a branch. It took 56. So the planning could nearly vanish, and the rest had to come from sending fewer numbers.

## Cheaper planning

From profiles of `BenchmarkJobs/mixed/2400`, in ms for a job on all keys. The host was busy, and such figures vary by a third.

| Change | Before | After |
| --- | --- | --- |
| The catalogue has its entries by key too, so a search reads one stretch of memory. Candidates are selected, not sorted | 135 | 28 |
| Leaders are tallied in a table of our own, and there are fewer (below), k = 1,000 | 415 | 115 |
| The holders of the winners' keys are found in one pass over the branches, and not by a search of every branch for every key | 295 | under 25 |
| A survey sorts and hashes only its new keys, and looks each item up once | 1,195 | 535 |

Not measured alone: the dictionary is one text with offsets, so the collector has nothing to follow in it; curves are reused; a search drops candidates under a fifth of τ; a lender's values are summed in place.

## Fewer numbers

We ran 20 small and 12 large questions, over prefixes from all keys to the 450th widest, on the lab's traffic with 1,200 branches of 100,000 counters and no scheduler. Figures are means for a branch.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A branch's ceilings go by the root of its size | large: ceilings | 3,599 | 3,281 |
| And seven tenths of the links count as equally fast, not half | large: ceilings; bytes up a slowest link | 3,281; 3,760 | 2,343; 4,133 |
| | small, with all of this section | 465; 572 | 299; 617 |
| The deep lists go to links that are near as well as fast | k = 1,000 on wide prefixes: the leaders' round, s | 1.00 | 0.68 |
| With a round to spare, eight holders send a survivor's key, and not as many as the proof would need | that round's bytes, on three questions at 2,400 branches | 459, 57, 258 | 408, 50, 227 |

No branch now sends k/2 leaders only because it has the time, which we did not measure alone.

**The second row is a trade.** We reckon that in a rush it saves a twentieth of the cores, and costs the slowest links a twenty-fifth. We took it because every later question on the view sums those ceilings again, and memory holds them.

**No guess beyond the catalogue's reach.** The branches' own keys always give the catalogue enough candidates, even where its lists end far above the cut. On [the whole fleet](../../checks/692-the-whole-fleet.md) two such guesses for k = 1,000
left 780 and 1,102 survivors, and took 49 and 55 KB from a mean branch. The plan now estimates how many it would miss, and starts from leaders if that is over k/8.
Our branches were too small to repeat those cases: on milder ones the two ways cost the same, so **its gain is not measured.** With a limit of 25 items, one large question took 0.24 s longer.

## The whole

`BenchmarkJobs/mixed/2400`, three alternate runs of `410c2c12` and of these changes with [731](731-better-guesses.md) and the cheaper reading of reports. The host's load rose from 30 to 265 meanwhile.

| Job | µs a branch, before | After | MB allocated |
| --- | --- | --- | --- |
| from a guess, k = 100 | 183, 206, 127 | 53, 63, 54 | 57 to 30 |
| k = 1,000 | 343, 362, 470 | 193, 179, 208 | 220 to 149 |
| from leaders, k = 100 | 187, 222, 202 | 82, 100, 92 | 83 to 61 |
| k = 1,000 | 962, 976, 659 | 348, 341, 385 | 340 to 264 |
| the first survey | 1,334, 1,444, 1,354 | 622, 1,009, 1,115 | 845 to 573 |
| a later one | 879, 872, 826 | 355, 531, 542 | 510 to 404 |

**The aim was a third, which only the first row meets.** Most of what is left is the report itself: over a quarter of a large question is the decoding of its pairs. A watch's plan takes 3 µs a branch, and was left alone.

On the whole fleet, `169161f5` had most of this among many other changes. No guess on all branches left over 95 survivors, where `e7ab563a` had 1,102. Of first-time jobs on over 1,000 branches 59% took one round, against 57%.
The fleet sent 18% fewer bytes for each answer and branch, and **the slowest links 13% more for each question.** By the α that plans chose, the time for a top 100's ceilings on those rose from 0.2 to 0.34 s of their spare rate.
If those links become the limit, `cappedTenths` is the figure to lower.

## What lost

- **A higher α where the coordinator's time is long.** Up to 0.65, and with fewer leaders, small questions had a third fewer ceilings and an eighth more names. Large ones took 1.92 rounds, not 1.75. Names also cost every later question.
- **Counting 85% of the links alike** took another sixth off the ceilings, and made the slowest large question 0.8 s longer.
- **Sizes without a bound.** A branch with fewer items than we looked at had the size 0, which no time could make up for. One question's slow links then sent over four times the bytes.
- **Half as many leaders** saved a third of their bytes, and cost one large question in twelve a third round.
- **Leaders from a sample of the branches** were not built. The thresholds must sum to less than a τ that the leaders prove, and a sample proves only its share of that.
