# Bug 1253: a disk fills with no writes between two looks (open)

**How it showed.** The shipper and the keeper of a spool on btrfs were paused. `fallocate` took the disk's room, nginx served 2,000 requests, and the file was deleted. The answer was exact without them.

**Found by** a model reproducing the known issues.

**Cause.** The kernel counts writes, and not room that is reserved, so nothing that survives shows that the disk was full.

**Fix.** None. A refusal of such file systems would tell, and was built and undone ([1250](1250-a-disk-filled-and-emptied-between-two-looks.md)).

**Test.** `spool.TestADiskThatFillsWithNoWritesBetweenTwoLooksIsABreak`, which is expected to fail.

**Cost, and what is left.** It must fill and empty within a second beside a shipper, or ten beside only a keeper. The count also starts anew at a boot.
