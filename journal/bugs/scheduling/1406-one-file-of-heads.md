# Bug 1406: one damaged file, or a full disk, lost every bound at a restart

**How it showed.** A coordinator started on a damaged file of heads, or after answers on a full disk. It dropped all its views, so a branch that was away had no bounds. These were two forms of [bug 224](224-a-floor-above-every-bound.md).

**Found by** a test of a start on a damaged folder.

**Cause.** The heads had one file, and each save needed room for a new one.

**Fix.** The file has a copy that is overwritten in place. It is made when the file cannot be, at a stop, and after 2 s with no new heads. While it is out of date it has another name. A file system that copies on write, such as btrfs, can still refuse it when full.

**Test.** `TestAMissingBranchStaysBoundedAfterItsSavedHeadsAreDamaged` is no longer marked. See also `engine/headfiles_test.go`, whose full disk is simulated.

**What failed.** To write both files for each answer, in turn or at once. On a disk that takes one slow sync at a time, that doubled an answer's wait, which `TestAStreamOfAnswersDoesNotQueueUpForASlowDisk` forbids.

**Cost.** An answer waits for the same syncs as before, and one more rename. One that comes while a copy is made also waits for that.
