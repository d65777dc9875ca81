# Bug 4602: a removed shop lost its labels in its last month

**Found by** a model running `treetop lab check` with a slow keeper.

**How it showed.** A shop was removed before any day of a month was stored. That month's report had it in a group with no name, and a report of any other region listed it as missing, though the month before was stored with its region.

**Cause.** A report looked for labels only in its own month, and in the day before. The keeper fetches months before days, so that day may never have been stored.

**Fix.** It looks in the month before too. Those labels are no older than the day's would be, since both are read after the month's end. A shop with neither stored still has none.

**Test.** `TestAShopThatWasRemovedBeforeItsDayWasStoredHasItsLabelsOfTheMonthBefore`.

**Cost.** A month's report reads 34 records in place of 33, while it waits for the branches.
