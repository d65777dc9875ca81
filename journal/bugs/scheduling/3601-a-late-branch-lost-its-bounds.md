# Bug 3601: a branch that was lost after rounds had overlapped had no bounds

**How it showed.** A first-time question on 400 branches or more listed a silent branch as missing, with every upper bound null, though the coordinator had counted that branch seconds before. That breaks P30. No figure was wrong.

**Found by** the outside checker, 13 times in three minutes, on a build whose rounds overlap from three branches ([check 3600](../../checks/3600-the-promises-with-overlapping-rounds.md)).

**Cause.** While a second round is planned, a late branch passes for absent, and a mark keeps an earlier report from standing in for it. Only its first reply took the mark away. So a branch that never answered kept it to the end.

**Fix.** Losing a branch takes the mark away too.

**Test.** `schedule.TestABranchThatIsLostAfterRoundsHaveOverlappedIsStillBounded`. The tests by brute force had passed, since a null bound is never false.
