# Bug 130: a first burst that is far dearer than it seems makes healthy branches late

## How it showed

Two hundred first-time questions came at once to an idle coordinator, whose branches took 0.4 s over each read. Some of those that were admitted listed healthy branches as `late`.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

## The cause

A branch's processor is in no cost, and [the drag](129-costs-that-are-too-low.md) is known only once some jobs have ended.

## What was tried

The changes for [bug 77](077-healthy-branches-late-in-a-burst.md) are enough where the links are what is scarce. For work that nothing has measured yet, three promises cannot all be kept:
a refusal comes within a second, an answer within 70 s, and a healthy branch is never `late`. Only admitting about three questions at a time would be sure, and that refuses every dashboard.
Take two fleets whose branches need 0.01 s and 4 s for a read, and which have not been read yet. For the first second they look the same, and by then each question has been admitted or refused.
Admitting twenty is right in the first, and is 80 s of work in the second, even at one round each. Failing the excess later would break the first promise, and give those askers no bounds at all.

A cap on the queue, for as long as no job has measured the drag, was built and run against that burst. It only moves the edge. These are the answers that lacked a healthy branch:

| Admitted | 0.4 s a read | 1 s | 2 s |
| --- | --- | --- | --- |
| all 200 | 172 | 200 | 200 |
| 64 | 0 | 64 | 64 |
| 40 | 0 | 16 | 40 |
| 20 | 0 | 0 | 8 |

Even at 64 it let one asker's burst get another refused (`TestABurstOfLookupsGetsNoOtherAskerRefused`), so it was not kept.

## The fix

Half of it was a leak. A job took its turn anew as its first round started, behind all that had come with it. Those then had nothing ahead of them, and started too: 129 of 200 at once, where 28 were meant to. A job now keeps its turn.

A waiting first-time question also costs at least 0.3 s, however few its bytes. That bounds a first burst at 66 questions, by the askers' fair turns, so it gets no other asker refused.
It covers branches that need up to a second for each question, which is more than any first read of 5 million keys. For slower ones the edge remains, and `scheduling.md` names it. [Journal 490](../../decisions/scheduling/490-order-and-drain.md) has what else was tried.

## The test

`TestAFirstBurstOnSlowProcessorsMakesNoBranchLate`.
