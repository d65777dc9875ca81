# Why a fall in a link's rate was sometimes learned late, or unlearned

`TestAChangeOfRateIsFollowed` drops a link from 2 Mb/s to 128 Kb/s and later restores it. It failed about once in a thousand runs, and
[22](022-learning-links.md) blamed slow sampling. This time we logged every sample and read the runs that failed. The test itself is unchanged.

In most of them the coordinator *had* learned 128 Kb/s, and then rose to 542. Its acknowledgements had queued behind the branch's reply, and
arrived 8 ms apart: ACK compression. We ignored samples with traffic crossing between two acknowledgements, but not traffic just before the first.
That is a real fault, since the share is then a share of four times the link. Undoing it took five trains, and the branch's own had to wait for them.

## What changed

1. A high sample is not believed if it starts at an acknowledgement that was late while traffic crossed.
2. After a low sample, the next are sized for the low rate. One train then gives several, where it gave one.
3. Jitter is measured against that low rate too. A packet's longer time on a slowed link had passed for jitter, which hid the later rise.
4. A sample that also fits the nominal rate does not confirm another rate. One run had stayed at 1,670 Kb/s.

The test has one timing, so we also ran a copy with random rates (400 to 2,000 Kb/s, falling to 128 or 256), round trips and pauses. A *false fall* is
a link thought to have under half of its rate in `-simulate -heavy -links 200 -waves 20 -stall 1s`, seeds 1 to 12; one is enough to slow every wave.

| | The test fails | The random copy fails | Runs with a false fall |
| --- | --- | --- | --- |
| before | 11 of 12,500; 2 of 6,000 | 33 of 3,000 | 0 of 12 |
| 1 alone, with the sample dropped | not run at length | 6 of 1,500 | 2 of 12 |
| 1 and 2 | 2 of 12,500 | 1 of 1,500 | 0 of 12 |
| 1 to 3 | 1 of 12,500 | 3 of 3,000 | 0 of 12 |
| all four | **1 of 12,500; 0 of 17,500** | **2 of 3,000** | 0 of 12 |

Where a cell has two figures, the runs with 11 and with 0 failures had the logging compiled in.

## Wrong guesses

- We first distrusted any sample whose packet had been in flight while traffic crossed. The two ends' trains then discredited each other without end, and
  one variant failed half of its runs. Another passed 12,500 of 12,500 by luck of timing, and failed 80 of 1,500 in the random copy. The round trip must have been long, too.
- We dropped the samples that we did not believe. But a high sample is also what breaks a run of low ones on a stalling host, so that caused false falls.
- Making the branch yield longer to the coordinator's trains gained nothing.

**Still a miss:** the one failure in 30,000 was in the rise, with the rate a fifth too low after 30 s. That is the safe side. We did not catch it with the logging on.
