# Bug 166: accept-roster could name another edit's version

**How it showed.** `treetop lab check --seed 9104` broke `roster` 24 times, although [the answers were right](../../checks/252-the-seventh-check.md#on-the-merged-code).

**Found by** [the seventh check](../../checks/252-the-seventh-check.md).

**Cause.** In five cases `accept-roster` had read the version after telling the branches, by when an edit had made the next. In the other 19 the judge held a version against one with the same number, from after a later loss of the store.

**Fix.** The version is read first. The judge no longer takes an edit from after a loss of the store for one from before it.

**Test.** The judge's change clears those 19 on the saved record. The coordinator's is `TestAcceptRosterNamesItsOwnVersionThoughAnEditFollows`.

**Cost.** None.
