# 3260. Lag is remembered, and an answer spares one branch in a thousand

## The problem

With 1% of 2,400 branches away, the real rush had a p99 of 4.8 to 5.4 s, where the plain one had 3.0. We simulated it, and logged the open calls of every slow round with their evidence.

| Who ended the slow rounds | Why they were waited for |
| --- | --- |
| congested, slowed and throttled links, lagging by 1 to 4 s | [760](760-lag.md) left a branch out once for twelve answers. A new coordinator has had fewer, so each was left out once and then waited for, until its link said that it had slowed. That took up to 19 s |
| a lossy link, or a congested one, that had used up its share | waiting for the share is no lag, so there was no evidence at all |
| a disk that hung | work is evidence after 5 s. Its allowance of 1.5 s also needed answers saved up |
| a disk that hung, asked alone in a second round | [bug 3261](../../bugs/scheduling/3261-a-round-of-one-waited-a-minute.md) |

We had guessed at an untested link's extra patience, and at long requests. Neither ended a round.

## The floor

An answer that could be exact must wait until a branch is silent: two round trips and 1.5 s. So the first questions after a fault take 1.8 to 2.3 s, and 0.6 s more for a second round. After that a round need last no longer than its healthy branches take.

## The design

Healthy links seldom lag. In 1,100 questions, eight of them were seen to lag by over 0.25 s, and none by over 0.5 s. So a lag of one repair now makes a branch suspect, as slowing does, and is remembered in the same place. A branch against which evidence recurs gets only its round trip.
For faults that give no evidence, an answer goes without the one in a thousand that it may lack, once that is a grace behind all the rest. That is counted over all its rounds. It had been counted for each.

Gone are the count of answers and lapses, the allowance for work, and the separate limits for hurried and recovering branches.

## Results

`treetop lab sim` with 48 stand-ins for 2,400 branches, `faults=0.005,dead=0.005`, stopped at 76 s. Each cell has the p99, and the waits over 2.5 s. No answer was wrong or refused.

| Seed, questions | 770113, 562 | 41207, 522 | 90511, 640 |
| --- | --- | --- | --- |
| before | 3.30; 16 | 5.63; 22 | 6.10; 40 |
| remembered lag, and one in a thousand | 2.36; 5 | | |
| and bug 3261 | | 2.75; 9 | 2.63; 8 |
| and no grace for a branch that still owes the reply for which it was left out | 2.23; 4 | | |
| and slight evidence uses up the one in a thousand | 2.73; 7 | | 2.69; 8 |
| **and gives it back if the branch proves to be failing** | **2.37; 5** | **2.97; 11** | **2.69; 8** |

Each cell is one run, and the last two rows also have other changes of the same hour, so differences of 0.4 s say little. Familiar small questions in the rush now have a p99 of 1.26, 1.64 and 1.26 s.
**The target is met on one seed of three.** What is left over 2.5 s is the floor, large first-time questions and dashboards' first polls whose healthy links are full, and questions on a region that can still be exact, which wait up to 5 s for a hung disk or a congested link.

## What failed

The first design spared its one in a thousand *beside* the branches that had some evidence against them. Chance gives healthy links such evidence, so on worse links more answers lacked too many.
These are the answers, of 534, that lacked over 0.1% of the healthy among 1,200 branches, with two dead:

| Links | Before | First design | With slight evidence counted |
| --- | --- | --- | --- |
| 0.5% loss | 0 | 1 | 0 |
| 0.5% loss, in bursts of three | 49 | 73 | 18 |
| other traffic asks for 30% | 113 | 16 | 23 |

Under bursts, the first design's mostly lacked branches with two to four packets in a row unanswered. That old rule takes too little for evidence there.

Work of over 1.5 s as evidence would end the wait for a hung disk. We did not try it: the heaviest healthy branches can work as long, and three of them would spoil an answer.

## Between rounds

Bounding the missing branches from their outlines and records takes 1.4 ms of a core for each answer, or 2.4% of the samples in the scheduler, its plans and the answers. We left it alone.

## Costs

A link that keeps lagging is now in no incomplete answer unless it replies before the others, or the question has a `wait`. Before, it was in eleven of twelve, and set their wait.
A healthy branch can be left out for our own traffic, if the answer is incomplete anyway. Answers had at least 99.996% of the healthy branches, where they had 99.998%.
