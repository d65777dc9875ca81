# Bug 4304: the overview showed a part as the whole

**Found by** a model trying the console in a browser.

**How it showed.** A paused shop with 2,936 errors gave "0, certain", and then the card vanished. Some tiles had its old snapshot, and the hit ratio had not. "Not answering" stayed beside fresh answers.

**Cause.** A row had the sum of the branches that answered, beside a certainty about all. The tiles used `all_traffic`. A failed poll waited its whole turn.

**Fix.** A row has the lower bound over all branches. The card of errors stays while a branch is away, and names it. The tiles use `answered.traffic`. A failed poll is repeated after 2 s.

**Test.** `TestAFailingShopThatDropsOffDoesNotLookCured`, `TestTheOverviewsSumsAreAllOfTheBranchesThatAnswered` and `TestTheOverviewsWarningEndsSoonAfterItsCause`.

**Cost.** While any branch is away, the rows have `≥`, and the last card says that its errors are not known.
