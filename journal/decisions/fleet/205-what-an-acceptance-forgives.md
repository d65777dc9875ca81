# What an accepted loss forgives

`lab check --rogue --seed 1622` got a wrong exact answer ([162](../../checks/162-breaking-the-last-changes.md)). A loss was accepted, which made generation 1. The branch was restored
and the coordinator wiped, so both went on in generation 0. An old disk with generation 1 then came back, outranked the new mark, and was counted without batches that had been acknowledged.
`e2e.TestAnAcceptedLossForgivesNoLaterOne` does the same in two seconds, with a branch that is wiped, restored or rolled back. All three failed.

A generation was taken as proof that an acceptance came after a mark. A counter proves that only while somebody remembers it.

| Option | Why not |
| --- | --- |
| Put the generation in backups | A wiped branch has no backup. |
| Make generations times | A promise would rest on clocks. |
| An acceptance records the batch numbers that it forgave | Producers use those numbers again, so it would also forgive their next loss. |
| A random name for each data folder, and an acceptance ends that name | A copy of the folder from before the acceptance has the same name, and can go on from there. |
| Never forgive a mark; accept the loss again when an old one appears | Safe, but marks merge, so two coordinators would hand the debt back and forth. |
| **A mark names its epochs, and an acceptance names the epochs that it forgives** | Chosen. |

These were settled by counterexample. An epoch is new and random in each process, so no copy of a disk can repeat one. Only the process that accepts lives on, and the generation orders what it said before and after.

## What had to be bounded

A shop may restart every day, so a mark cannot name every epoch. When a process answers, all the others in the mark have ended, and it can stand for them: whoever forgives it came after them too.
A mark keeps three ended epochs, so that an acceptance also forgives slightly old copies. Dropping one, or a forgiven epoch, can only make a mark bind.

Our first design dropped the ended epochs that were *seen* longest ago. An old epoch that came back from etcd would then be ended and dropped in one step, etcd's copy would never learn that it had ended,
and no acceptance could forgive that copy. So the ones that *ended* longest ago are dropped.

Merging is no longer associative: a mark that has been joined with an unforgiven one is not forgiven any more. Each order is safe, and all copies still come to agree.

## What the check then found

`lab check --seed 2254 --only amnesia` stages the same fault. With the mend `behind` held, but `stays-bounded` broke 28 times. The old disk raised the generation, and a coordinator dropped a branch's
reports at every rise, so the branch was rightly behind but had no bounds. A mark now keeps the first generation whose reports hold, and raises it only when one of its own epochs is forgiven.

## Tests

`roster.TestNoHistoryHidesALossAndOneAcceptanceEndsAny` runs 2,000 new histories each time, with three coordinators and etcd: wipes, restores, old disks, old marks, late replies, and batch numbers that are used again.
Its model has one true clock and keeps every snapshot. A snapshot may count only if it covers all that its coordinator has heard of since the last acceptance that either end knows.
At the end all marks must agree, and one acceptance must be enough.

The marks' mutation test has 63 new or rewritten lines. Three survived at first, and have tests now.

Seed 1622 is no sure reproduction: the old code kept every promise in our one run of it. With the first half of the mend, a run on a starved disk broke `recovers`. Two branches that had had no loss accepted
were still replaying after two minutes, at up to 10 s a batch. With the whole mend and its folders in memory, that seed kept every promise, and so did 2254 (`--only amnesia`) and 2051 (three coordinators and etcd).

## What it costs

Epochs are random, and do not compress. With 16,384 branches that have four each, a coordinator wrote 19 MB in a minute (`-run LargestFleetsMarks -soak 62s`). That is 1.1 GB an hour, where [88](../scheduling/088-the-store-and-a-restart-at-full-size.md) had 340 MB.
We did not repeat the long run, and scaled etcd's file and memory from it. If that matters, keep fewer ended epochs, or write them only when they change.

The wire changed, so this is protocol 4. A request costs two bytes more once a branch has had a loss accepted. The forgiven epochs travel once on a connection.
