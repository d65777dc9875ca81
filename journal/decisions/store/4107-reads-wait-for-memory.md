# 4107: reads wait for memory

**Problem.** [Bug 4101](../../bugs/store/4101-questions-passed-a-branchs-memory.md).

**Decision.** A call takes its whole estimate from one of three queues of 24 MB before it reads: small, large or paged. One that needs more has its queue to itself. A familiar question is estimated at nothing, and joins none. A table shares its groups' sums with its tally until either must change them. A space's sum keeps its keys front-coded.

Five million keys, two cores, and a busy host, so times are rough. Each is one run.

| | Before | After |
| --- | --- | --- |
| 16 by path, each with its own filter | 999 MB, 12.7 s | 491 MB, 11.7 s |
| 16 by depth, likewise | 1,019 MB, 15.6 s | 457 MB, 14.3 s |
| 32 of both kinds | not run | 525 MB, 56 s |
| 12 by status, at a branch of one object | 1,128 MB | 132 MB |
| A window, first and again | 0.02 s, 0.01 s | 0.02 s, 0.01 s |
| A filter, first and again | 0.35 s, 0.01 s | 0.22 to 0.34 s, 0.01 s |
| 880,000 directories, first and again | 3.0 s, 0.04 s | 2.9 s, 0.04 s |
| 830,000 paths, first and again | 1.4 s, 0.04 s | 1.4 s, 0.04 s |
| The sum of a full space | 0.40 s | 0.28 s |

One repeat by path took 2.3 s, as if its tree had been dropped. The trees of those paths and directories do not both fit their limit.

**What failed.**

- The queue alone made 32 questions by path take 65 s. A waiting read shared no pass over the keys, and its later rounds found its filter dropped. Now its snapshot keeps that filter, within 20 MB, and later rounds go first: 25 s.
- A sum first counted a whole key towards the distance to the next, so keys of 2,000 bytes were all stored whole: 513 MB for 16 questions, now 60.
- `semaphore.Weighted` was not used. A coordinator reads pages in step, so two paged questions that reach two branches in different orders would wait for each other. The older one goes at once instead, beyond the room.

**Not counted.** Upkeep's scans, which run one at a time, and replies that wait for their link. See also [bug 4105](../../bugs/store/4105-the-costliest-questions-pass-400-mb-open.md).
