# Short questions first, and admission by the drain

## The problem

On the everyday benchmark 8% of the questions were refused, and the rest had a p99 of 19 to 24 s. A trace of every job showed why. One first-time question for 1,000 items was reckoned at 5 to 10 s of the slowest link.
Jobs went by arrival, so all that came after it stood in the queue for 17 s, also those that needed 300 bytes, and then started together. Costs of one kind differ a hundredfold, and a p99 forgives the dearest few. So the order should be nearly shortest first.

## Order

The light fleet is `lab sim --branches 40 --counters 200000 --rate 100` under the everyday load, seeds 4911 to 4913: 3,431 questions, every answer checked. Rows in one group share a link's code. Waits are in seconds.

| | Refused | p95 | p99 | Over 4 s | Familiar small, p99 |
| --- | --- | --- | --- | --- | --- |
| by arrival | 28 | 9.8 | 20.6 | 329 | 19.6 |
| a job's own cost counts eight times, and followers wait from 1 s of backlog | 1 | 4.5 | 12.8 | 184 | 0.9 |
| that, and rounds of under 0.6 s are urgent | 1 | 6.0 | 13.8 | 228 | 7.7 |
| that with 0.2 s | 1 | 4.7 | 13.1 | 204 | 4.3 |
| the second row, and light jobs start in groups 0.25 s apart | 1 | 3.0 | 11.3 | 131 | 1.15 |
| that, and familiar questions for up to 1,500 items are light | 1 | 3.0 | 11.6 | 142 | 1.17 |
| that, without the weight of eight in the link's own order | 2 | 2.8 | 11.7 | 133 | 1.17 |
| *with packets that carry several messages:* groups only while the links are busy | 80 | 8.1 | refused | 239 | refused |
| and a long job that has started counts as 1 s for short ones | 0 to 1 | 1.7 | 7.2 | 51 to 58 | 1.08 |

So the link's order stays as it was, and only familiar small questions are urgent: others use up the reserve that keeps those at a second.

The 80 refusals were one question for 1,000 items on five branches, which took 47 s. After 20 s its turn had come, and it stood at the head of the queue. It also cost every familiar question its urgency, by the rule against starving an ordinary job.
That rule now applies only while urgent jobs really take half of the links.

A second round keeps its job's turn, and so goes before later first rounds at the port and the cores. On a link the shorter goes first, which a second round mostly is.

## Admission

Four things refused questions beside idle links.

| What | Now |
| --- | --- |
| The drag held a job's whole time against its cost, with its round trips and any wait for a failing branch. It rose four times as fast as it fell, and the worst of 2,400 branches counted. | Each branch's drag is the time between its replies while four or more reads are queued for it, over their cost. It is a plain mean, and the worst fiftieth do not count. |
| No first-time question was priced under a fixed 25 bytes a row, or under the dearest small question there is. | The floor is half of that question. The first guess counts as two jobs. |
| A long job counted in full against every short one. | See above. |
| A job took a new turn as each round started. | It keeps its turn ([bug 130](../../bugs/scheduling/130-a-first-burst-that-is-far-dearer.md)). |

The links' credit no longer discounts a backlog. It is gone by the time that a rush has queued 20 s, and it let in 106 of a first burst where 66 fit.

## Where it stands

These are simulated, with the savings of bytes that came meanwhile, so they are not this change's alone. None was refused, and no answer was wrong.

| | p99 | Worst | The slowest wait for |
| --- | --- | --- | --- |
| the everyday benchmark, seed 4902 (before: 74 refused, and 19.2 s of the rest) | 3.1 | 13 | questions on one slow branch, and those behind them |
| seed 4903, twice as the bytes fell | 3.7, 2.6 | 22, 9.8 | first-time questions for 1,000 items |
| seed 4904 | 3.4 | 24 | the same, on six branches |
| 8 branches of a million counters, three seeds | 7.2, 2.2, 3.5 | 15 | one link with its allowance used up |
| 48 branches: a third killed or cut off, and back at once | 1.7, 2.0 | 2.5, 3.5 | |
| 48 branches: the first of three coordinators killed, and back | 9.8 | 45 | a first-time question for 1,000 items on one slow branch |

In that last run, a familiar question whose guess had failed took 30 s, and its repeat fetched the same for 37 s. Any question now follows a long job on its view; the slowest familiar one then took 12 s.

**2,400 branches on two cores miss the target.** With 1% failing and a rush, the p99 was 19 s, and one question of 530 was refused. The cores were the limit: packets and calls took two thirds of the process's time.
A real coordinator of 400 small branches took 0.88 cores and 944 MB under that load, on a host so busy that its waits say nothing. Its profile is flat: reading replies 26%, receiving packets 17%, planning 17% (surveys 12%), and starting calls 7%.

## What lost

- **A lower quota on the link for messages of over 10 KB,** so that they leave room for small questions: p99 2.46 s against 2.30, on 40 branches of a million counters.
- **A higher quota for short ones.** On the fleet of eight the p99 fell from 3.08 to 2.86 s, and that of first-time small questions from 7.3 to 5.3. But it took room that the link keeps for dials, and with that kept, little would be left.
- **Telling plans that a link without credit is slower:** 2.96 s against 3.08 on the same fleet.
- **Ordering started jobs by their planned cost.** A plan above the price then put a job behind every newcomer, which started beside it: 140 large jobs ran at once. The order goes by the price, and only being long goes by the plan.
- **Failing a job whose turn has not come,** with 503, at 49 s or as soon as the drain showed that. It ends bug 130 for any speed of branch. But 22 of 150 random fleets under faults then had questions fail that used to get bounds, mostly on links of 32 Kb/s. It is in the commit "Admit by how fast each branch's queue drains".
- **Starting jobs by the drag too.** A branch that answers everything after 19 s looks like a queue. The window closed on itself, and 62 of 90 questions were refused where at most 45 may be.
- **Deleting claims.** Without them a refused question has no place in line. One special case went: the oldest claim now simply stands at the head.
