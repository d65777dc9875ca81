# Bug 70: pins ran out

## How it showed

Questions hung, waited 82 s, or lost their snapshot at a healthy branch.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

## The cause

Pins were counted as jobs started, not as they were admitted, and questions that had waited for readiness were not counted at all. A branch also kept the pins of up to 32 jobs that had ended, which the coordinator left out of its count.

## The fix

A pin is set aside for each job as it is admitted, and a question without one is refused. When pins are scarce, calls name the open ones, so that a branch keeps no others.

## The test

`TestQuestionsThatMustWaitForPinsAreRefusedOrAnsweredInTime`, `TestHistoriesThatWaitedForReadinessHoldUpNoOtherQuestion` and `TestShortQuestionsCostNoWaitingOneItsSnapshot`.

## The cost

The queue holds at most 236 jobs, and 177 of one asker, however cheap they are. A history takes one for each point. A question that has waited for readiness can get 503.
