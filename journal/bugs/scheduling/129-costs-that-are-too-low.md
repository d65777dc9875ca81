# Bug 129: an overload was admitted because costs were too low

## How it showed

In a steady overload, admitted questions ended incomplete with healthy branches missing ([journal 204](../../checks/204-what-real-hosts-still-miss.md), [241](../../decisions/scheduling/241-two-minutes-without-an-answer.md)).

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

## The cause

A cost leaves out the branches' processors, and the jobs that will pass. So the queue held far more than a budget of real work.

## The fix

Each job's real time is held against its cost. Admission multiplies costs by that ratio, the drag, which rises fast and falls slowly. The changes for [bug 77](077-healthy-branches-late-in-a-burst.md) cover the time until it is known.

## The test

`TestAnOverloadOfTheBranchesProcessorsMakesNoneLate`. It has not been tried on real hosts.

## The cost

After slow answers, more questions are refused while there is a queue. That halves in a minute.

## A hole in the fix

One question that waited 20 minutes for one paused branch raised the drag so far that 13 of the next 20 questions were refused.
A job that has taken over 70 s, which only a `wait` allows, no longer moves the drag (`TestALongWaitForOneBranchGetsNoLaterQuestionRefused`).
