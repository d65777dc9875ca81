# Bug 2741: two estimates of what is missing

**How it showed.** With truro paused, one banner said that it usually carries 19.5% of the traffic, and that "<0.01% of traffic is uncounted". The command line said the same.

**Found by** a model trying the console as a new user would.

**Cause.** The second figure guessed what missing branches had counted since their last snapshots. That was what the rows lacked when they led with `lower`. They now lead with the branches that answered, and lack all of the others'.

**Fix.** That guess and its sentence are deleted, and `uncounted_share_estimate` repeats the other figure.
The other figure could be too low as well, since it went by all keys: the demo's hull was given 2.55% while its incident was the largest item. It is now the larger of that and the share of the selected keys in the branches' last reports, which gave 8.6% in a later run.

**Not taken.** The deleted guess capped each branch at the second largest, against a false total. With that cap a missing branch of 80% would read 33%, and beside one large branch a small one would read 50%.

**Tests.** `answer.TestAnAnswerHasOneEstimateOfWhatIsMissing` and `console.TestAnIncompleteAnswerGivesOneShareForWhatIsMissing`.
