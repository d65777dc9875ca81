# Bug 22: an old disk hid anonymous batches

**How it showed.** A branch that had often restarted came up on an empty folder and took anonymous batches, which a coordinator saw. Its own disk then came back, and was counted without them.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** Anonymous batches counted under a name with a serial, and names eight serials old were forgotten so that marks would not grow. The empty folder began again at serial 0, so its name passed for a forgotten one.
[Journal 235](../../checks/235-breaking-the-mend-of-losses.md) mended that only for batches that came after the folder was told of its loss.

**Fix.** Serials are gone. All anonymous batches count under the one name `~`, and the mark's tip ([bug 19](019-lost-numbers-used-again.md)) tells one disk's from another's. Their digests include the epoch, so no other batch can pass for one.

**Test.** `e2e.TestAnOldDiskDoesNotHideAnonymousBatches`, `store.TestNoAnonymousBatchPaysForALostOne`.

**Cost.** None beyond that of bug 19. Names with serials stay in older folders and marks.
