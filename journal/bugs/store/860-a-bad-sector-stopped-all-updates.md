# Bug 860: a bad sector stopped all updates

**How it showed.** One unreadable block of a key file failed every checkpoint, and so every update.

**Found by** a model reading the store, as a lead. It was shown by a test, and not on real processes.

**Cause.** Only a wrong checksum took a file out of merges.

**Fix.** A read error does so too, while the folder has under 128 key files.

**Test.** `TestABadSectorInAKeyFileStopsNoUpdates`.

**Cost, and what is left.** After a passing error that file is not merged until a restart. A move to the tail that needs the block still fails.
