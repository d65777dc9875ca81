# Bug 68: later polls put off a deadline

## How it showed

On full links, a panel that polled with a `wait` got neither an answer nor a refusal.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

## The cause

Each poll joined the job that was still queued, and gave it a new deadline.

## The fix

Questions with a `wait` share a job only if they come within half a second of its first.

## The test

`TestLaterPollsDoNotPutOffAQuestionsDeadline`.

## The cost

Such polls are jobs of their own, so in an overload some are refused.
