# 3813: The cost of the spaces, and a ninth counter

**The problem.** The default spaces took 17% more of a branch's processor time ([3520](3520-other-key-spaces.md)). The limit is 10%.

`BenchmarkSpaces` now measures it: two branches of a million keys get the same requests in turns, and one has 10% more rows. Before, five runs gave 10 to 17.5%, and 14.7% in the middle. Of the 0.5 ms that this adds to a batch, the profile found 0.19 in merging slices, 0.07 in the rest of tidying, 0.08 in sorting, and most of the remainder in reading the rows.

| Change | Result |
| --- | --- |
| A merge copies the rows that only one side has, without decoding them, and its list is allocated once | 14.7 → 12.7%, twice. Tidying 0.26 → 0.21 ms. |
| Slices merge at four fifths of the size, and not at half | 11.7 and 12.7%, beside 15.0 and 17.5% for the old code. Merging 0.16 → 0.15 ms, which is within the noise. Kept, since it adds no code. |
| Sorting small indexes in place of the updates | No gain. Dropped. |
| Finding a shared prefix by trailing zeros | 11.7, 12.9 and 16.1%. Dropped. |

**Missed: about 12%,** which is 0.04% of a core. A row of a space would have to cost less than an object's, and it has to be sorted and merged as well. Leaving each batch unmerged until the next edge would do it, but five minutes of batches take 1.5 MB of a space's 4, and real keys would lose their names sooner.

**A ninth counter needs a new stored format.** A producer's claim has exactly six later counters before its other fields, and claims are in every mark and note. Slices and stored totals mark the counters that are yet to be added only up to the eighth, so a ninth would pass for counted there.

What users asked for fits without it. `expired` and `fetch_ms` go beside the defaults. A new fleet has all three if it leaves one default out, such as `errors_4xx`. With those eight, the top object by each of the three equalled awk's count of a log of 100,000 lines. Deriving `uncacheable` is not possible: the other misses are also those of objects that were new or evicted.
