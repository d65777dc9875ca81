# One queue, and only evidence drops a branch

This replaces the deadlines, the door and the bookings of entries [09](009-one-scheduler.md), [85](../planning/085-crowds-and-first-rounds.md) and [93](093-waking-less-and-booking-the-port.md).

## The problem

`4c62676` worked out when each reply was due, and listed a branch as `late` soon after. It also refused a question unless it could start within a second.
Both rested on a model of the links that was right for the lab's, and wrong elsewhere. On [links with token buckets](../lab/120-unkind-links.md) and [in a rush](../lab/121-dashboards-rushes-and-the-targets.md),
with every branch up, it gave 90% exact answers behind the real `tbf`, 66% in a simulated rush and 86% for dashboards. Each earlier miss had been given a rule of its own: the package had 83 numeric constants.

## Ending a round

| Option | What happened |
| --- | --- |
| Keep due times, and add the time behind our other calls | Not built. That is a fourth model of the share, and a bucket makes it wrong again. |
| Wait for every branch until one cap | Every answer is exact, and one dead branch makes each take 30 s. |
| **End on evidence** | Chosen. The link says how long a branch has been silent since the request really left, how long it has been working, and whether it has slowed. |

Evidence alone was not enough. A link that is throttled to a sixteenth still gives signs, and takes a while to be seen to have slowed. So an answer that is incomplete
anyway does not wait for its last fiftieth. We tried three forms of that rule, on 2,400 simulated branches with 1% failing (seed 606):

| The last few are let go | Familiar small: median, worst | Healthy branches included |
| --- | --- | --- |
| after a grace, whatever they are doing | 0.89, 1.8 s | all here; but a healthy link that is much slower than the rest is left out of every answer |
| unless their reply is arriving | 1.99, 14 s, and some refused | all |
| **after a grace, and the time that their link should need** | 0.94, 1.9 s | all |

The third uses an estimate, but only to wait longer.

## Admission

Every job has a cost in seconds, stands in one queue, and starts when under 4 s of work is ahead of it. It is refused, as it arrives, only if that work and its own would pass its budget.
On 240 simulated branches (seed 501), with 400 operators and a rush, the old rules refused 52 questions and left 64 to 86% of the rush exact. These refused none and left all exact.

The order took four tries. The test was two scripts that ask ten times what the links carry, beside the staff (seed 503).

| A job's turn | The staff's questions that were refused |
| --- | --- |
| counts only its asker's own jobs | 4 |
| is when it would end under even sharing among the askers | 5 |
| the same, with each asker's recent rate of asking | 2 |
| **the same, once the link stopped starving long messages** | **0 of 175** |
| is taken from a virtual clock, as in self-clocked fair queueing | no different, so dropped |

The link had sent the shortest message first, and under overload one long request waited 29 s. Ordering by when each would be through cut the worst admitted wait from 30 s to 13 s.

## Wrong guesses

- We thought that admission should allow for the urgent jobs that will pass a question. It multiplied two overestimates, and refused familiar panels while nothing waited over 2 s.
  Reads that share a call had each been charged a call's headers, so one asker seemed to take half of the links when it took a quarter. The allowance is gone, and a shared call is charged once.
- We made a new coordinator's first survey background work, like all upkeep. Questions without a catalogue then took the links, the survey starved, and 31 questions of a rush were refused.
  Counted as an ordinary job it blocked the queue for 48 s. It now runs beside the questions, and is in no backlog.
- Silence was counted from the request's last sending. A branch that is heard but cannot hear asks for repairs for ever, so questions waited 18 s for it. It now counts from the first.

## What a fresh reader found

Seventeen defects in an hour, none of them a wrong answer. They are the tests of `hostile_test.go`. The worst: a branch that gives signs and never finishes made every question take 30 s;
a `wait` spent on one silent branch left the healthy ones 5 s for the next round; two large jobs that met between rounds both lost branches for want of memory; and one asker could hold every pin.

Three are left. The first question that meets such a branch still takes 30 s. A flood that comes before any price has been learned is all admitted, and is answered late.
And the farthest branches are asked first, so for a moment their replies can come faster than the port's rate: about twice as fast at 10,000 branches.
