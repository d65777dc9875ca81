# Bug 5252: a life's memory had less margin than it varies by

**Found by** the model that added the ready tree, when new fields made `TestWholeLives/virtual-floods=6` fail now and then.

**Cause.** The store was 600 to 1,200 bytes below the test's bound. Its size depends on timing: how many batches each checkpoint takes decides whether there are 45 or 47 key files, of 300 bytes each.
Some runs differ by about 1,500 bytes more, which is probably a page of a log of changes. Both have limits of their own, and neither is a leak.

**Fix.** The map of tallies had a second copy of each tally's key, of 144 bytes. A tally is now found in its span's list, and the map is a set. The test is unchanged.

**Test.** `store.TestWholeLives`. In four runs, the least margin of any life was 8,700 bytes.

**Cost.** Opening a table compares its key with those of the same window and counter, which are at most 1,024. That was not timed alone.
