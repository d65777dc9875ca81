# Bug 69: a branch finished reads whose asker had gone

## How it showed

After 700 questions that were hung up on, the next question waited for all of them.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

## The cause

A new filter or depth waits for its turn at the branch's keys. The call's cancellation never reached that queue.

## The fix

A cancelled call abandons its tables. An abandoned table fails as its turn comes, and the call's other reads are not begun. A failed table's values never leave the branch, as with damage.

## The test

`TestQuestionsThatWereHungUpOnHoldUpNobody`.

## The cost

None that was seen. A pass over the keys that has begun is still finished.
