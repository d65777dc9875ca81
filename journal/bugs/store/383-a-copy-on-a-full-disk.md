# Bug 383: a copied folder did not start on a full disk

**How it showed.** The branch stopped with `note that … is a copy: the branch cannot write to its disk`.

**Found by** starting a copy on a full tmpfs, to test the birthmark of [bug 20](020-an-old-disk-counted-too-soon.md).

**Fix.** The store keeps that in memory, is behind meanwhile, and logs it with its first write. Until then the branch leaves the old birthmark, so that a restart finds the copy again.

**Test.** `store.TestACopyOnAFullDiskIsBehindAndNotesThatOnceThereIsRoom`.

**Cost.** None, since [bug 495](495-a-restart-found-the-same-copy.md) was fixed.
