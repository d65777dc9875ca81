# Bug 291: the lab's judge took an edit that changed nothing for the maker of its version

**How it showed.** `TestFleetKeepsItsPromises` broke `roster` 17 times with seed 41103333. The answers were right.

**Found by** `TestFleetKeepsItsPromises`, with a new seed.

**Cause.** An edit made version 4, but its coordinator was killed before it replied. Later the same roster was sent again, changed nothing, and was told version 4. The judge then held that no earlier answer could have that version.

**Fix.** The record says which edits changed nothing. Such an edit leaves the version to an unconfirmed one before it, if the answer also fits its own roster.

**Test.** Three stories in `check.TestJudge`. That run's record passes once the edit is marked as its coordinator logged it.

**Cost.** None.
