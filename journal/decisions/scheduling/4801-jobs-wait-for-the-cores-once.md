# 4801. Jobs wait for the cores once

**The problem.** When a coordinator died in a rush, its successor refused 7 to 55 of 450 questions, and the others had a p99 of 11 to 19 s. A trace of the queue, twice a second, showed why.

- The queue goes by the links' time, and knows nothing of what replies cost the cores. So 80 to 170 jobs were under way at once, and their replies waited up to 6 s to be read. A question with two rounds paid that twice, and its plans, which yield, waited 7 s more.
- That wait passed for slow branches. The drag rose to between 1.4 and 2.7, and admission multiplies the backlog by it. The refusals that we traced came so.
- The queue lets short jobs pass. That suits the links, where questions differ a hundredfold. On the cores they cost about alike, and the whole delay fell on the first-time and large ones.

## The roofline

The small case is the benchmark's `crash` with 1,200 stand-ins on one core, seed 346482. Its rush has 288 questions in 18 s, which with second rounds, a history's 24 points and upkeep are about 310 rounds of the whole fleet: 17 a second.
A full core read 175,000 replies in 14.8 s, or **10 rounds a second.** So the rush asks for about 1.7 times what the core can do, and the kill loses some seconds of work besides.
No order can give that a p99 of 6 s. The best has everyone wait the same, and refuses nobody.

**Sharing gains little.** Those 288 questions have 188 views, and in any 4 s nine tenths are different.

## The design

`schedule/cores.go`: a job starts only while the open reads would take under 0.6 s of the port, whose rate follows the cores. That falls to a third as replies wait longer. Later rounds never wait there.
Jobs go in order of arrival, evenly among askers. A first-time or large one goes 2 s earlier, and a request of many parts later. Upkeep waits while any question does, for up to a minute. And a reply's wait for a core no longer counts in a branch's drag.

Real processes, one run each, all of which kept time. The machine's speed varied by a third between runs, which "ms an answer" shows.

| Small case | Refused | p99 of the rest, s | Median | ms an answer |
| --- | --- | --- | --- | --- |
| `935504bb` | 7 | 11.1 | 2.8 | 57 |
| with [4800](../fleet/4800-rounds-ahead-of-the-read.md) only | 55 | 19.4 | 5.9 | 77 |
| lost: every job starts at once, and only pins refuse | 57 | 23.4 | 10.4 | 79 |
| the limit on open reads, fixed; and the share below | 28 | 16.5 | 5.3 | 76 |
| and its fall, the drag and upkeep; and the share below | 0 | 14.5 | 4.4 | 72 |
| **that without the share** | **0** | **11.4** | 2.8 | 65 |

The same case in `lab sim`, which repeats exactly but is chaotic. Its costs are `packet=12us,call=70us,read-part=35us,read-byte=7ns,read-number=7ns`, and it has no etcd.

| p99 in s, and any refused | Seed 346482 | 2 | 3 |
| --- | --- | --- | --- |
| before, but with the links' timing mended | 14.6, and 1 | | |
| the drag alone | 13.8 | 8.0 | 12.4, and 1 |
| the drag and the limit, with upkeep going on | 15.1, and 3 | | |
| **all** | **7.8** | 7.6 | 11.0, and 1 |

So the first seed, on which we tuned, flatters it. The others gain a tenth or less, and upkeep alone can hardly be worth 7 s.

With 2,400 stand-ins on four cores and no kill, the simulated p99 without the limit and with it is 2.14 and 2.08 s. With 1% away it is 2.32 and 2.36, 2.57 and 2.39, and 2.26 and 2.12 on three seeds.
An earlier build had 2.32 and 2.62 on the first of those. No real run of these two cases was made.

## At full size

The whole `crash`, with 3,000 stand-ins on two cores and seed 346482, in turn on a host of its own. All six runs kept time, and no answer was wrong.
`3788c2ba` also has 4800, the links' timing, and cheaper mirrored bases.

| | Refused | p99 of the rest, s | Median | ms an answer |
| --- | --- | --- | --- | --- |
| `935504bb` | 14, 5, 6 | 13.6, 16.4, 13.2 | 3.6, 4.0, 4.1 | 126, 116, 118 |
| `3788c2ba` | **0, 0, 0** | **10.2, 9.2, 10.0** | 3.1, 2.6, 3.0 | 123, 114, 122 |

**The target of 6 s is missed.** The worst wait is now the history's, at 22 s, since its 24 points let all others pass. The next are familiar questions that were asked 3 to 5 s before the kill, and queued for 7 to 10 s in all.

## What lost, and wrong guesses

- *The links' costs are overrated, so more should start.* They are, and no question waited for the share. But starting all made the cores collapse: see the third row.
- *A successor should price the links at nine tenths of the share, and not a half.* It will have that within a round trip. But the simulation's p99 rose from 7.8 to 11.4 s, and the real run was no better. We think that its plans then ask for more bytes, and so more work.
- *Long jobs should use the links' credit too, with half as much again for all.* 7.8 to 7.5 s, which is under a tenth.
- *Familiar questions should go first.* That is what the queue did, and it makes the p99. The price of this change is theirs: on full cores they now wait as long as the others.
- *The mirror should yield.* Sending it takes 4.5% of the active coordinator. But a branch soon forgets old bases, so a pause makes the takeover itself dearer. A revived coordinator catches up after this rush, and the totals' keeper was in no profile. Neither was changed.

## What stands in the way

The cores: 84 µs a read, all included. And a successor cannot know how long a question has waited at the dead coordinator, unless it forwarded that itself. The slowest had waited 3 to 5 s there, and then took a chance place among 80.
A client that told its wait would save those about that much.
