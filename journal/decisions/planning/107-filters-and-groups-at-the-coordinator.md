# Filters and groups at the coordinator

**The problem.** The store serves `contains`, `exclude`, `suffix` and `depth` as one more selection. But the coordinator took "the same counter and window, under a shorter
prefix" to mean "more keys, with the same values", in the proof and in the scheduler. That is false for groups: `/a/b/` at depth 1 under `/a/` is no item at all under `/`.

**Chosen: one rule, `Selection.Includes`,** which both now ask. An unfiltered selection includes a filtered one, so a branch that is away is bounded under a filter that
nobody has asked before. Only the very same selection includes a grouped one. The catalogue and the newcomers can be searched only by prefix, so such a question gets
neither, and starts from its branches' leaders. The plan is unchanged.

A branch of protocol 2 would ignore the new fields, and its unfiltered reply would pass for exact. So this is protocol 3.

**Measured** on 48 real branches of 50,000 keys with fixed links, k = 100, in one run on a shared machine. Each was asked four times, and every answer was exact.

| Question | First | The next three |
| --- | --- | --- |
| two plain prefixes | 0.89 s in 1 round; 2.77 s in 3 | 0.62 to 0.72 s |
| three filters | 1.30 to 1.88 s, in 2 rounds | 0.62 to 0.75 s |
| a filter that matches nothing | 0.64 s, in 1 | 0.62 s |
| depths 1, 2 and 4 | 0.91 to 1.71 s, in 2 | 0.62 to 0.64 s |
| depth 3 with two other counters | 2.09 s, in 3 | 0.63 to 0.68 s |

A history took 0.83 s for 24 points and 1.07 s for 48 on this fleet.

**The test** asks random selections of real branches, with one away for part of it, and holds each answer against a plain sum of its snapshots' batches. Three wrong versions
of `Includes` failed it in 4, 5 and 5 runs of 5.

**Not built.** Matching a filter against the catalogue's keys would save a first-time question a round, as it does for a prefix.
