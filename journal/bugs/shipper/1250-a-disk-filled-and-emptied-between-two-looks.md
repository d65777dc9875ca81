# Bug 1250: a disk filled and emptied between two looks

**How it showed.** On btrfs a spool lost lines with no gap, if the disk had room again at the next look.

**Found by** a model reproducing the known issues.

**Cause.** Where a reserve does not hold, free room at each look was taken to show free room between them ([897](897-lines-that-never-reached-a-spool-were-no-gap.md)). One `fallocate` fills a disk at once.

**Fix.** Such a file system never has a reserve. A new spool is refused there, and one in use counts its lines inside a lasting gap. We first tried to make the reserve hold with `chattr +C`: a full btrfs refused 1,999 of 2,000 appends to reserved room, with it and without.

**Test.** `spool.TestNoTimeIsWholeWhereTheReserveDoesNotHold`. It replaces a test that demanded the gap only while the disk was seen to be full.

**Cost, and what is left.** A shop with only btrfs or ZFS needs another volume for exact answers from a spool. Under an overlay the file system is judged by its block size and count of inodes.
