# Two minutes without an answer

## The problem

`treetop lab check --seed 1516 --branches 36 --coordinators 3 --hour 12s` broke `available` in three runs of three. In the last, a cold question with k = 2 had no answer for two minutes.

We logged each queue every two seconds. All three coordinators are asked all the time, so each has about 1.8 KB/s of the slowest links, and less after a branch has restarted or its rate has fallen.
Admission does not price that, nor the urgent jobs that will pass. So an admitted question can stand in the queue for 30 s, and then a round can wait 20 s for one bad link.
Coordinators were killed about every 20 s. We infer that the question was refused, or lost with its coordinator, each time that it was tried. The record does not have single attempts.

## What we tried

Each row is one run, of different code. The waits are of about 750 questions, with their retries.

| Code | Broken | 90% within | Over 60 s | Worst |
| --- | --- | --- | --- | --- |
| The run that failed, on an earlier build | `available` | 32 s | 7 | over 120 s |
| [The share follows the questions](../link/240-the-share-follows-the-questions.md) (`9172809`) | `deadline` | 34 s | 10 | 89 s |
| That, and a round that waits for a tenth of its links leaves the backlog | | 37 s | 9 | 88 s |
| That, with the client's wait and the mends of the ledger and the deadline (`9152d81`) | | 32 s | 5 | 93 s |
| Without the rule for the backlog (`cb4f182`) | | 28 s | 5 | 92 s |
| An open call counts as asking (`d635d6d`) | | 28 s | 2 | 89 s |

The rule for the backlog gained nothing, and is gone.

**`deadline` was broken by an older defect.** A job that started at its deadline of 30 s still had 20 s for each round, so two took 70.4 s and three could take 90. Its rounds now divide what is left of the 70 s.

## What is left

No run since has broken `available`, but the slowest waits have shrunk only a little, and 89 s is not far from 120. This check asks for more than its links can carry, and a question can still be unlucky.
The next thing to try is to price a link by the room that it really has, so that fewer questions are admitted and then held.
