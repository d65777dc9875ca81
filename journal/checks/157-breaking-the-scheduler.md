# Breaking the new scheduler

## The problem

[The scheduler was rewritten](../decisions/scheduling/140-one-queue-and-evidence.md) on one principle, and its tests were written by its author. The simulation's mix has honest
askers, reference links and branches that fail in the ways that we had thought of. Nothing tried to turn its rules against it.

## How

Someone who had not seen the code read it against [its document](../../docs/internals/scheduling.md), and wrote a short scenario in the tests' world for each
rule that seemed to allow what the document denies. Each mend was read and attacked again. The scenarios are now among the package's tests.

`TestEveryQuestionEndsAndLeavesNothingBehind` plays questions, withdrawals, faults and stalls at random. In 300 histories it found no panic, leak, second
answer or fourth round. **All the defects were found by reading, and none at random**: each is a rule that is sound for one asker and one fault, and wrong for two.

## What was found

| Promise | What broke it | Measured |
| --- | --- | --- |
| One branch stalls nobody else | Signs of life without a reply | every question waited 30 s |
| Only evidence drops a branch | A wait, spent on one silent branch, left 5 s for the next round | all five healthy branches were `late` |
| | Lists were judged by time that they had spent behind a stalled one | a list of 8 s was dropped with 100 s left |
| | With one branch down, the slowest fiftieth were always left out | a bounded answer became unbounded |
| | Jobs that met between rounds, or one asker's waits, took a branch's memory | `over_budget` with 27 MB of 112 in use |
| No asker crowds out another | 1,000 lookups at once | another's question got 429 |
| | Waits of 20 s took every pin | 17 s, for a familiar question |
| | Many spellings of one `where` | 1,238 s of one link were started at once |
| | Joining a greedy asker's job | 7.1 s, against 1.6 s alone |
| | A steady flood of slow plans, on fast links | another asker waited 174 s |
| Only what cannot finish is refused | Prices were learned from narrow questions, or from other branches' links | 4 of 16 and 6 of 10 refused, while the rest took 70 ms |
| `max_age` gives only an older snapshot | Joining a job of an earlier roster, or from before an accepted loss | exact over 20 of 21 branches; a lost key was `certain` |
| A `wait` is kept | Joining a job that had nearly used up its own | 1 s of 30 |
| A sliding window is one view | Its start passed midnight | first-time once a day. The test of this asked for "today" too, which hid it. |

**Mends brought defects of their own.** Replacing the rule for pins let long waits hold a plain question for ten minutes. The mend for signs of life took three
tries: the first worked only without upkeep, which the scenario had switched off, and the second was undone by any reply to a watch.

## What is left

- A rogue that gives signs and answers just before the deadline slows every question that includes it, until it is taken off the roster.
- Replies can bunch at the port: with 4,000 branches and 25,000 packets a second, 3.6 times what it carries, for 50 ms. That is no longer promised.
- Planning is in no job's cost, so an asker is refused only once its questions are seen to wait for a core. A flood that comes all at once is admitted before that.
  With 200 slow plans, the last of them waited over two minutes. Other askers are not held up.
- A first guess at a price can be a third of the truth, so one link may be booked for up to three budgets.

The engine was only read, and nothing was found in it.
