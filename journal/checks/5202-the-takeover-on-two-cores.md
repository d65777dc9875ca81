# 5202. The takeover on two cores

**The target, none refused and a p99 of 6 s, is missed on every seed.** The case has 3,000 stand-ins, coordinators of two cores, 1% of the branches failing, and the active coordinator and etcd's leader killed in a rush.
The builds ran in turn on a host of 32 cores. A question that is refused, or whose answer lacks healthy branches, counts as lost. No answer was wrong. A star marks a run whose emulator did not keep time.

| Seed | Build | Lost, of 420 to 490 | p99 of the rest, s | Median, s |
| --- | --- | --- | --- | --- |
| 346482, tuned on | `b2086de3` | 68*, 4, 3 | 29.9*, 11.5, 18.1 | 11.0*, 2.6, 3.6 |
| | `935504bb`, in turn with that | 34, 63*, 22* | 27.0, 30.6*, 35.8* | 5.7, 11.8*, 10.8* |
| | `935504bb`, on a quieter host | 14, 5, 6 | 13.6, 16.4, 13.2 | 3.6, 4.0, 4.1 |
| | `3788c2ba`, in turn with that | **0, 0, 0** | 10.2, 9.2, 10.0 | 3.1, 2.6, 3.0 |
| 571843, blind | `b2086de3` | 111, 142, 103 | 31.8, 52.6, 44.6 | 9.6, 26.2, 18.5 |
| | `ed869a53` | 95, 62, 50 | 17.0, 8.2, 19.1 | 7.8, 3.0, 4.0 |
| 258533, blind | `b2086de3` | 33, 16, 25 | 19.1, 15.8, 16.9 | 6.5, 4.4, 4.0 |
| | `4c492348` | 1, **234**, 2 | 9.5, **61.4**, 7.6 | 3.1, **∞**, 2.1 |

Only `4c492348` has [5401](../decisions/scheduling/5401-a-limit-only-for-full-cores.md), which changed when jobs wait for the cores.

**What stands in the way** is the two cores: the rush asks for about 1.7 times what they can read ([4801](../decisions/scheduling/4801-jobs-wait-for-the-cores-once.md)).
**On 571843 the new build refused 5, 0 and 0, where the release refused 23, 86 and 80. Its other lost answers lacked healthy branches, and nobody has traced that.** In one run its slowest questions spent 16.6 s at a branch, so the stand-ins may have been short of cores.

**One run on 258533 was far worse than any of the release's, and we do not know why.** Its emulator kept time. Nine tenths of the branches answered a typical round in 1.9 s, but the last took 15 s, and questions queued for 11 to 52 s.
So it had slow branches, as on 571843. Whether the lab made them slow, and why their rounds then held up the queue, is the first thing to trace.

**With no kill** the new build shows neither gain nor loss. These ran side by side, on 16 cores each, with the blind seed 258533. None was lost.

| p99, s | `b2086de3` | `379ab8c2` |
| --- | --- | --- |
| all up | 5.39*, 3.00, 2.43 | 2.71, 2.74, 2.58 |
| 1% away | 10.44*, 3.50, 2.68 | 3.36*, 2.79, 3.00 |
