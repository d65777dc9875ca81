# What a branch has really counted

**The problem.** Exact answers claimed more than anyone had counted. Three mechanisms each held a part of the truth, and tests broke all three:

| Mechanism | How it failed |
| --- | --- |
| `counted_since` in the hello: the wall clock when the folder gained the counter | It was 27 years off on a machine with no clock battery. It vanished after a replay onto a new disk, and while the branch was away. Having a counter is also not counting it. |
| `unpaired` in each report: counters left out of a ratio's pair | It took the ratio away and said nothing, and came only with `also`. A log with no cache status gave an exact, empty list by `bytes_saved`. |
| `kept_since`, from the coordinator's clock and settings | After a retention was made longer, it claimed days that had been forgotten. |

**Chosen: one record, `item.Coverage`, kept in batch numbers.** The store logs which counters each batch names. Whether an answer holds a batch that left
one out is then a comparison with its snapshots' `since_seq` and `seq`, and needs no clock. The one time in it is moved with the timeline, like a baseline's.
It travels in the standing and is kept in the mark. The scheduler, the plan and the reports know nothing of it.

| Question | Chosen | What lost |
| --- | --- | --- |
| Is such an answer exact? | Yes. `status` speaks of the batches in the snapshots, and a batch need not name every counter. | Incomplete: a program that sends two counters to a fleet of four would never get an exact answer with `also`. |
| What does a batch leave out? | Among the four cache counters, those that it does not name. Any other only until it is first named. | Whatever it does not name: one more producer, with a counter of its own, would take away the hit ratio for good. Only a ratio's other half: `requests` alone would pass for "no bytes saved". |
| A branch that lacks a counter | It has 0, and a gap over all its batches. | Missing as `unreachable`: it sent people to look at a healthy link, and needed a rule in the scheduler. |
| When is it sent? | With every standing. It takes 4 bytes with no gap, and about 10 for a producer that always leaves out the same counters. | On change: the request would need 5 bytes to say which it knows. My first encoding, with a gap for each counter, took 28 bytes, and doubled a poll. |
| How much history? | The first and last batch of each kind. A window between two stray batches is wrongly called partly counted. | Every run of batches: it has no bound when two producers take turns. |

Folders from before the record are taken to have left out `misses` and `bytes_missed`, since the shipper of that time made them up for a log with no cache status.

**`last` on a wrong clock.** A coordinator that was an hour fast asked for a window in the future, and every branch truthfully had nothing in it. The snapshots of the
answer already carry each branch's trusted time, so the coordinator now refuses when more of them contradict its clock than agree. The fleet's running count of
clocks could not serve: it has no majority either when most branches are merely down, and those answers must still be given.
