# 640. One headway for calls and views

## The problem

With really 2,400 branches of 20,000 counters on two cores (seed 6401, the simulation's default costs), `fa30eee2` had a p99 of 19.3 s and refused 2 of 975 questions. Traces of a scaled rush showed that:

- the view of all keys was read a dozen times in four seconds, and a read costs the cores its whole report, however small the difference;
- jobs were charged for the stretched pauses of [471](471-calls-wait-for-the-cores.md), so they stood in the queue, where they could share no call;
- refreshes, surveys and next guesses ran beside the rush.

## Options

These are 471's scaled model with 60 branches, seed 1, after 90 s of idling. The second column has costs that were only hoped for (`packet=6us,host=8us,call=25us`). It ranks designs, and is no result.
Runs of nearly the same design differ by 15%. No answer was wrong in any run of this entry.

| p99, s | Default costs | Hoped for |
| --- | --- | --- |
| before (60 s of idling; the first figure with 120 branches) | 10.7 | 4.5 |
| a branch and a view wait one stretched wave, the stretch costs jobs nothing, and upkeep yields | 8.1 | 4.1 |
| that, and a view waits three | 6.4 | 3.7 |
| that, and three times the stretch | 6.2 | 3.5 |
| **a branch waits two waves, and a view four** | **5.2** | **3.3** |

The parts of the second row were not measured alone. With 48 branches and two seeds, holding first-time reads or later rounds too gained nothing, so only familiar first rounds are held.
Starting jobs at 8 s of backlog instead of 4 gained up to a tenth, and cost familiar questions up to a third.
Watches rode in questions' calls (`8f0b471a`). We took that out, since a watch can need the branch's disk.

## A wrong guess: that the links need no spacing

Light jobs used to start in groups while the links were busy. Without that, on 40 branches, familiar small questions' p99 fell from 0.86 to 0.78 s, and nothing seemed to be lost. But there no link ran out of its share.
On the everyday benchmark, seed 280102, the p99 rose from 8.1 to 9.6 s. Twelve branches of 500,000 counters show the same:

| Seeds 21 and 22 | p99 of all | Familiar small |
| --- | --- | --- |
| groups | 4.2, 3.0 | 0.86, 1.05 |
| no spacing | 6.4, 5.7 | 0.68, 0.72 |
| calls 0.25 s apart on a link that is short of credit | 4.4, 4.5 | 0.86, 0.94 |
| that, and urgent reads ride more in ordinary calls | 4.4, 4.8 | 1.94, 3.51 |
| calls and views both spaced | 4.6, 3.5 | 1.05, 1.74 |
| **that, and no urgent read in an ordinary call there** (with fewer bytes for large questions, which came meanwhile) | 4.2, 3.3 | 1.00, 1.11 |

So where links decide, this is about as good as the groups, and no better. The everyday benchmark was not run again.

## Admission

A question for 1,000 items that moved 364 bytes was priced at 3.3 s. It is now priced for the keys that the catalogue has under its prefix. Refusals on four scaled seeds fell from 5 to 1 of 3,963.
That one missed its budget by less than its own guessed cost, which may now reach to the deadline.

## Where it stands

With 48 branches scaled to 2,400, the cost of numbers × 0.38 to match the real fleet's shorter reports, and `packet=7us,host=0s,call=55us,read-part=12us,read-number=4ns,plan-branch=8us,plan-number=4ns,survey-number=60ns` from profiles of real coordinators:

| | Refused | p99, s | Familiar small, p99 |
| --- | --- | --- | --- |
| new seeds 5, 6 and 7 | 0 of 2,902 | 5.7, 3.2, 7.4 | 2.9, 1.8, 2.8 |
| seed 2 | 1 of 960 | 9.0 | 3.3 |
| really 2,400 branches of 10,000 counters, seed 6402, two minutes with one rush after one of idling | 0 of 657 | 3.15 | 1.25, and 2.44 in the rush |

Those costs are lower than the defaults, so this is not the scheduler's gain alone. Branches so small flatter the links and the cores. A run of 2,400 with faults was not finished.

**The target of 2.5 s is missed.** With no idling first, the first survey competes, and the p99 was nearly twice as long. On seed 2 two new dashboards open during a rush, and the p99 was 4.8 s even with cores that cost nothing.
Next would be to plan a first round before it queues, so that its real bytes order it.

On 48 branches of 200,000 counters (seed 21, before the spacing), failing over in a rush refused 15 of 697 questions where `bae4d86b` refused 104. A third of the branches returning refused none of 734, against 68.
But the worst waits were 25 s, against 17 s for those that the release answered. A rolling restart was not measured.
