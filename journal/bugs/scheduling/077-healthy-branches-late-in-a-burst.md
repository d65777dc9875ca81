# Bug 77: a burst made healthy branches late

## How it showed

Sixty-four first-time questions came at once, and half or more of the answers called healthy branches `late`.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

## The cause

Each cost up to six times its estimate, so too many were admitted. At 30 s all that were still queued started together, and their rounds ended on time whatever held them up.

## The fix

- A first-time question is priced no lower than the first guess, or than upkeep paid to warm the view of all keys. So cheap questions cannot talk the price down.
- Queued jobs go on waiting their turn until 49 s, and a long first round waits while the links are booked.
- A round that our own calls hold up goes on, within the bound of 70 s.
- A question that waited for readiness, and whose turn has not come by 49 s, gets 503.

No estimate can be sure, and a question may be refused only in its first second. So a burst that is dear enough still ends in `late`: see [bug 130](130-a-first-burst-that-is-far-dearer.md).

## The test

`TestABurstOfQuestionsMakesNoHealthyBranchLate`, `TestCheapQuestionsLetInNoBurstOfDearOnes`, `TestBurstsAtAllCoordinatorsAtOnceMakeNoHealthyBranchLate`, and `TestOneLinkIsNotBookedBeyondTheBudget`, whose limit is one budget again instead of three.

## The cost

Fewer are admitted. Of a burst of cold questions on eight links of 128 Kb/s with scattered traffic, 8 are, where 41 were. Over 1,000 random fleets of `TestPromises`, with all of the scheduler's fixes, refusals rose from 34,806 to 38,776. A branch that answers some calls and not others can hold a round for 49 s instead of 30.
