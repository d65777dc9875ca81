# Bug 519: a move to a blind roster covered a branch that the folder had not heard

**How it showed.** A folder's version 1 listed a, b and c, and etcd's blind roster only a and b. The folder was an older backup, which had not heard c. After the move, answers were exact without c.

**Found by** the tester of the fix of [bug 517](517-a-move-to-a-blind-roster.md), with real processes. That tester also wrote this fix.

**Cause.** That fix asked only whether etcd's roster had the branches that the folder had heard.

**Fix.** It must have all that the folder lists. Otherwise the first stamp of the folder's roster stops the answers.

**Rerun** on `0e3b8df` with real processes and etcd. After the move the coordinator gave only 503, which named version 1, for the 50 s of the run. With the fix undone it was exact without c.
With a blind roster that listed a, b and c, the same move needed no person, and the answer was exact with all three.

**Test.** `roster.TestAMoveToABlindRosterThatLacksAnUnheardBranchCoversNoStamp`.

**Cost.** Such a move needs a person to choose the roster.

**Tests that are gone.** Commit `88096316` took out `TestAMoveToABlindRosterThatLacksAnUnheardBranchCoversNoStamp`.
