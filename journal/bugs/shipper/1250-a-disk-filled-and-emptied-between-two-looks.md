# Bug 1250: a disk filled and emptied between two looks

**How it showed.** On btrfs a spool lost 2,000 lines with no gap, since the disk had room again at the next look.

**Found by** a model reproducing the known issues.

**Cause.** Where a reserve does not hold, free room at each look was taken to show free room between them.

**Fix.** The kernel counts the bytes that the machine writes. The header notes up to which count the disk has room, and a look that finds more is a gap. An overlay on ext4 or XFS, known by its block size and count of inodes, has its reserve.

Two other ways failed. With `chattr +C` a full btrfs still refused 1,999 of 2,000 appends to reserved room. To refuse such file systems was sound, but took exact answers from every shop whose disk never fills, so we undid it.

**Test.** `spool.TestADiskThatMayHaveFilledBetweenTwoLooksIsABreak`.

**Cost, and what is left.** Each look there reads `/proc/vmstat`. Writes to other disks count too, and most count twice, so a gap can be needless. `fallocate` takes room with no writes (1253).
