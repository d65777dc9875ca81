# 3100. What is done under the scheduler's lock

## The problem

At 9,600 branches the p99 was 13 to 20 s, with seven of ten cores idle. The scheduler does one thing at a time, and that was 12% of all work, which fills the lock at eight cores.
The other suspect was the port. We infer from smaller fleets that both were to blame, through one rule: replies that waited for the lock counted as a wait for a core, and that multiplied every pause at the port by up to 21 ([3101](3101-what-the-scheduler-adds.md)).

All runs here are of real coordinators and stand-ins, one each, on a machine so busy that the emulator never kept time. So they give shares of processor time, and no waits.

## What was done

| Seconds under the lock, in 105 s of the rush's benchmark on 2,400 branches | Before | After the first step |
| --- | --- | --- |
| calls in that time | 596,000 | 777,000 |
| taking replies: prefetched by the batch, and no map of calls | 4.5 | 3.8 |
| ending rounds: open calls are sized once a second, and not twenty times | 3.4 | 0.9 |
| sending calls | 2.4 | 2.4 |
| making plans and starting rounds, most of which can now go to other cores | 2.8 | 2.2 |
| all | 14.8 | 11.2 |

- **Lanes.** A loop over a job's branches is cut into ranges of 256, which any core takes. A lane writes only its own members, so a seed repeats its run and no transcript changed. Below 2,048 members no core is woken.
- **Readers do not wait.** One that finds the lock held leaves its batch for the holder, and reads on.
- **A record is worked out by the reader,** and is used if the branch still has the one that it started from. That took `hear` from 0.9 s to under 0.2.
- **A review visits only open calls.** With 4,800 branches and a hundred late rounds, looking at all was a fifth of the lock, and made the rounds later still.
- **A writer for every three cores.** Writing is 9% of the work, so one writer is full at eleven cores.
- **No reader waits for a slab.** In a profile of locks, readers waited 5.6 s in a minute for their round's slab, while one of them cleared a new piece. They waited 4.5 s for the scheduler.

With 4,800 branches and five cores, before the reviews were mended, the lock had 9% of the processor time and was held 30 to 55% of a rush. The port was planned at 10 to 35%. With 200 operators that run took 3.3 cores in its rush, and 9.9 GB.

## What was not built

**A lock for each lane,** with its own calls and sums. A round's end, memory and the port's order are decisions about all branches, so each would need every lane's lock, a thousand times a second.
Marks already have shards, and the sums are made outside the lock. What is left in one line is about 6% of the work by the profile, which should do for 12 to 16 cores. Beyond that, take replies in lanes first: `accept` would have to add up its counters by lane.

**Dividing the table of connections.** It was written, and the profile of locks showed no wait for it.

## A read's cost did not fall

The aim was 25 µs a read and 80 ms an answer. An answer took 188 ms before and 186 after, since fewer reads shared a call once nothing held them up. Garbage stayed at 11 KB a read. Each planned step is worth under a tenth, so none was built:

| Step | All of the work that it touches | Its garbage |
| --- | --- | --- |
| flat rows | applying a difference is 11%, and a third of that is decoding the pairs | 24% |
| one ask for a round | encoding requests is 4.6%, and planning the reads 1% | 7% |
| progress as a list | about 3% | 4% |

Allocation is 7.5%, over some forty places, and waiting for prefetches 5%. Halving the cost needs all of those and half as many calls, and fewer calls mean longer waits. The simulation's `--costs` were left alone, since no run was quiet enough to fit them.
