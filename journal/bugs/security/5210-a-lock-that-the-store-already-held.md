# Bug 5210: a renewal wanted a lock that the store already held

**Found by** a model testing the fix of [5450](5450-a-renewal-overwrote-a-join.md), before that was released.

**How it showed.** A branch whose identity is in its data folder never saved a renewal, and `treetop join` hung beside it.

**Cause.** The fix locked the identity's folder, and a store locks its folder for as long as it runs.

**Fix.** A renewal and a join lock the old bundle itself. Whoever finds that it was replaced meanwhile locks the new one.

**Test.** `pki.TestABundleIsReplacedInAFolderThatAStoreHasLocked`.
