# Bug 5452: a debt of many producers held up the branch

**Found by** CI under heavy load: in `TestAThiefOfTheCoordinatorsIdentityCannotHaveABranchBreakTheProtocol`, a branch that owed batches of 5,000 producers took 23 s to open, and 45 s to accept the loss. `935504bb` is as slow.

**Cause.** Two steps took time by the square of the producers. `loseLines` copied its map for each of them, both when the debt came and when the log was replayed. `UnheardLines` went through all producers for each log.

**Fix.** The map is copied once for each event, and `UnheardLines` makes one pass.

**Test.** `manifest.TestADebtCopiesTheLossOnceHoweverManyProducersItNames`, for the first. The test above is unchanged: with the race detector, its case of many producers went from 37 s to 8 s.

**Cost, and what is left.** Nothing is slower. `addUnlisted` still copies its map for each producer of a note or an adoption.
