# A branch that a survey had missed sent up to 32 KB for each large question

**How it showed.** A dozen heavy branches on 128 Kb/s each had several replies of 25 to 32 KB in their queues, where a mean branch sent 2.5 ([3161](../../decisions/planning/3161-the-simulation-missed-two-stalls.md)). We blamed a missing base, but a whole report of a heavy branch is 6 to 8 KB.

**Found by** reading. The largest of those replies is just what 16,000 ceilings take. No log says that those branches had no listings, so that much is inferred.

**The cause.** A guess has no threshold for a branch without a listing. Such a branch got a fixed small part of τ, and could send 16 ceilings for each row before it raised that. Only a heavy branch has so many.

**The fix.** It may send as many as the guess gives the others, for its link's spare rate.

**Test.** `plan.TestAHeavyBranchThatTheSurveyMissedSendsFewCeilings`: 8.6 KB for a top 200 became 3.6, and a listing makes it 1.8.

**The cost.** An unlisted branch that has most of a small fleet's traffic raises its threshold further, which can take a second round.
