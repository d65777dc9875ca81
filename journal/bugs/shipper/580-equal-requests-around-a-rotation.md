# Bug 580: Equal requests on both sides of a rotation were lost

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** nginx's log was empty. One client sent the same request 250 times in a second, and logrotate ran after the first 100. The exact answer had 150 of them, and the wrong top key. Nothing had failed.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** The rotated file began like the live one and was shorter, so it passed for an early copy. The shipper told the two apart only if it had seen the first with lines while that was live.

**Fix.** A copy is younger than its original (`ship/twin.go`). A rotated file is the live one's twin if both begin with the same requests of one moment, and it was live at the last look, or is older and was written until the live file came.
A twin does not share the live file's cursor, nor the live file a twin's, whichever the shipper meets first.

If the shipper is away until the next rotation, both files are rotated. They are then compared with each other (`rotatedTwins`). They are twins if the younger is plain, older than the live file and longer than the other, and no third file begins like them.
That rule alone counted lines twice after `copy` and then `renamecopy`, which leaves two copies of one file. So the older must also have been live at the last look, or the younger must have been written for 2 s.
The younger's cursor records its inode, so that a kill between the two files changes nothing.

With no times of birth, a running shipper goes by the file that it has kept open since it was live. No other file can have that inode. A compressed copy of it is known by its time.

**What is left.** In each case a day with no repeated line leaves the same files. A shipper that counted both would count twice on that day, and one that admitted a loss would raise a false alarm.

- `copytruncate`. One day has 100 equal lines, a copy, a truncation and 150 more. Another has 100, logrotate's `copy` and 50 more. Both leave a copy of 100 lines, and a live file of 150 with its old inode and birth. The times of writing can be the same too.
  inotify reports a truncation as a write, and merges writes in a row. Only a look between the truncation and the 100th new line, at a file whose lines the shipper knows, sees a difference.
- `renamecopy`, `rotate 0`, or an `olddir` that is not given in `--rotated`. A tester found these. The file that was live is then deleted or out of sight, and the live one begins like it.
  An edit that saves a new file leaves the same, as `sed -i` does. With `renamecopy` there is a copy too, which is younger than the live file, as after that edit and a `copy`.
- No times of birth, and a shipper that was stopped or is away until the next rotation. It finds the same two texts after a renaming as after `copy`. The inodes differ: after a renaming the rotated file has the one that was live.
  But so has a copy that is made after that file was deleted, since ext4 gives a freed inode to the next file. So an inode with no birth is no proof, unless the file has stayed open.
- Two rotated files, of which the younger is no longer than the older. It is then just what a whole or half-made copy of the older is, as `renamecopy` makes.
- Two rotated files, of which the younger is compressed. It has lost its birth, and the two are as after `copy` and a later rotation. So they are if the older is compressed, and the younger was written for under 2 s.
  A compressed file also cannot show that it is the older if the server wrote to it after the next one was made.

**Tests.** `ship.TestEqualRequestsOnBothSidesOfARotationAreCounted`, `TestLateEqualRequestsInARotatedFileAreCounted`, `TestEqualRequestsInTwoRotatedFilesAreCounted`, `TestARunningShipperCountsEqualRequestsWithNoTimesOfBirth`, `TestACopyOfOneSecondsRequestsIsNoTwin` and `TestRotatedCopiesOfOneSecondsRequestsAreNoTwins`.
`TestEqualRequestsAroundARotationThatLeavesNoOriginalAreCounted`, `TestEqualRequestsInAShorterOrCompressedRotatedFileAreCounted`, `TestAStoppedShipperCountsEqualRequestsWithNoTimesOfBirth` and one case of `TestEqualRequestsAroundCopytruncateOrBeforeASecondRotationAreCounted` are marked as open.

The fix caused [bug 606](606-a-copied-folder-with-twins.md). [Bug 608](608-a-bookmark-that-fits-both-twins.md) is about twins too.

**Cost.** Lines of one second count twice if a person renames the unread live file that has only those, and copies it back. While the live file has a twin, each look compares the two.
Each look compares the first lines of the rotated files with each other, and reads those of a compressed one whose time fits. A cursor has a new field, `Twin`, which earlier builds ignore.

**Tests that are gone.** Commit `540b1430` took out all that this entry names.
