# 3920. Trying to break the tiers

A second reader checked [3880](../decisions/proof/3880-tiers-of-a-roof.md) as a proof, and then against the truth. There was one hole, which is mended.

## The hole

The proof needs the pieces of the step before to bound every key that the meter saw. One key escapes: a branch leaves `(other)` out of the outline of a step that overflowed.
The meter had seen it hot, and left it out of the tiers. If the next step did not overflow, and a producer sent that very text as a key, that step's roof could be below it.
What a question's keys had before now includes the unnamed traffic, if its prefix admits `(other)`. `TestOtherKeyMayHaveHadAllThatWasUnnamed` failed before. Reading found it, and no run did.

## What holds, by reading

| Case | Why |
| --- | --- |
| Reused or moved slots, expired keys | The meter goes by ids, and a vote is a lower bound on increments, not on a row. |
| Buckets that split | Both halves keep the leader, which still had its votes. |
| Restarts, restores, replays | A new meter has no tiers until its first cut, and names just the batches that it voted on. |
| Empty steps, clock steps, late lines, imports | Only numbers of batches choose the pieces. |
| Groups, other spaces, counters after the second | They are never lowered. A filter only removes keys. |
| Saved and traded heads | They have no tiers. A record keeps its own only at the same head. |

## Runs

The fleets had real branches, and ran before the mend.

| Run | Result |
| --- | --- |
| `lab check --branches 8 --coordinators 2 --hour 60s --forgetful`, seed 392002 | 182 faults, 1,033 answers, every promise kept |
| `lab check --branches 8 --hour 24s --full --sequences`, seed 392003 | 235 faults, 2,666 answers, every promise kept |
| `lab bench --hour 2m --shape churning`, 16 branches, a quarter failing, seed 392001 | 971 answers, none wrong |
| The same with `drifting`, 12 branches, 30% failing, and one of two coordinators killed, seed 392004 | 536 answers, none wrong. A print in this build showed that tiers lowered 787 roofs. |
| `TestTiersHoldForEveryKeyOfAStore`, with 40 seeds in place of 2 | no key above its tier |
| A file of records from each of 0.2.0, the build before tiers and this one, read by each | all nine keep their roofs, edges and outlines |

No import ran, and no old coordinator was started on a new folder: only its reader of records was.

## Costs

`BenchmarkIntake` with two counters and 300,000 keys, in three alternating pairs, on a machine with a load of 45 to 110. Some runs were cut off before their second size.

| ns of CPU for an update | Before | After |
| --- | --- | --- |
| batches of 5,000 | 1,131, 803, 783 | 1,147, 934, 1,071 |
| batches of 500 | 3,035, 2,375 | 3,079 |

So large batches cost 1 to 37% more, and 16% in the middle pair, as 3880 found. At 3,000 updates a second that is under 0.1% of a core. A quiet machine would give a better figure.

In `TestFewRepliesCarryARecap`, recaps took 341 bytes in a step, and now take 673, which is about one byte a second more for a branch. Its limit of 750 is closer to that than 600 was to 341.
