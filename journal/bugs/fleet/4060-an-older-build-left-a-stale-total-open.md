# Bug 4060: a total that b2086de3 left stale passes for whole until its shop answers

**Found by** the model that fixed [bug 4052](4052-a-stale-month-passed-for-whole.md), from reading.

**How it shows.** b2086de3 stored a month, and lines were then imported or shipped into it. After the upgrade the report is `stored` without them, unless the shop has been connected for one pass of the keeper.

**Cause.** That build recorded no revision. The keeper fetches each of its entries once more, and old gaps and late lines count as a revision, but neither helps while the shop stays off.

**Options, neither built.** Doubting all such entries would make every month of a removed shop or a lost disk incomplete for good. A later entry's `since_seq` can show that an earlier one lacks batches, but only if one was read after the import, and the numbers of two disks cannot be compared. Without a later entry, a shop that was idle has left the same bytes in the store.

**Test.** `TestAnEntryOfTheFirstFormatIsNotWholeIfALaterOneShowsThatItLacksBatches`, which is expected to fail.
