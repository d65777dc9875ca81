# Bug 1253: a disk fills with no writes between two looks

**How it showed.** The shipper and the keeper of a spool on btrfs were paused. `fallocate` took the disk's room, nginx served 2,000 requests, and the file was deleted. The answer was exact without them.

**Found by** a model reproducing the known issues.

**Cause.** btrfs copies a block to append to it, so it refuses lines in spite of the reserve. The kernel counts writes, and not room that is reserved, so nothing that survives shows that the disk was full.

**Fix.** In part. A new spool is marked to be written in place, as by `chattr +C`, and so is the package's folder. In that story the answer now has all 2,000 requests.

| Spool on a full btrfs | Appends refused, of 2,000 |
| --- | --- |
| unmarked | 2,000 |
| marked while empty | 0 |
| marked, and then in a snapshot | 2,000 |

[1250](1250-a-disk-filled-and-emptied-between-two-looks.md) found the mark useless, perhaps because it takes only on an empty file. A refusal of such file systems would tell, and was built and undone there.

We then looked for a witness on a real btrfs, in the spool's times and in every file of `/sys/fs/btrfs`, around 2,000 refused appends. None was adopted.

| Witness | Result |
| --- | --- |
| The spool's time of change | A refused append moves it, but so does the next line. |
| The room allotted to data | It rose from 126 to 949 MB, and was back at 126 MB within 41 s. |
| The count of commits | It rose by about one for each refused append. It also rose by 199 for 200 calls of `sync`, so ordinary work would be a gap. |
| The bytes discarded | They rose by 823 MB within 41 s, but not in the first second, and they need a disk that discards. |

**Test.** `deploy.TestANewSpoolOnBtrfsTakesLinesWhileNobodySeesItsDiskFull`. For the rest, `spool.TestADiskThatFillsWithNoWritesBetweenTwoLooksIsABreak` is expected to fail.

**Cost, and what is left.** btrfs keeps no checksums of a marked file, and does not compress it. A disk that may have been full is still a gap. The bug stays for a spool of an earlier release or in a snapshot. Its disk must fill and empty within a second beside a shipper, or ten beside only a keeper.

**Mended since,** by no longer guessing. Each writer tells of its own failed writes: nginx's module, Varnish's logger, and [Squid's count of requests](../../decisions/shipper/2640-squids-count-of-requests-is-its-witness.md). `room_until` and the count of the machine's writes are deleted, with the two tests that demanded a gap from the disk's figures alone.
Squid's test is `deploy.TestWritesOfSquidsThatFailAreAGap`, in which a limit on the file's size refuses writes and leaves the disk with room.

**Varnish** needed no change. Its logger's place moves only after a whole append, so a refused write is made again, or is a gap once the ring has lost it. `deploy.TestVarnishsLoggerRepeatsRefusedWritesOrSaysSo` shows both.
