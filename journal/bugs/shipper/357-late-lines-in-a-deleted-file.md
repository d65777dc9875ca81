# Late lines in a rotated file can be lost unseen

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** The shipper saw a rotation and stopped. The server wrote five more lines to the rotated file. Rotation deleted just that file before the shipper came back, and answers had no sign of the loss.

**Found by** reading the shipper, and then a test.

**The cause.** A file that had been seen rotated was taken to be complete.

**The fix.** inotify tells the shipper when a writer closes the file that was live. Until then the stretch is `Held`. If such a stretch vanishes while the shipper is away, the counters are partly counted.
A file that is compressed at once is left out, since rotation itself drops its late lines (`TestAFileThatIsCompressedAtOnceIsNotHeld`).

A shipper that starts between the renaming and the server's reopening has not watched the file. It asks for a lease, which the kernel refuses while a writer has the file open, and gives it back at once.

**What is left.** A lease needs the file's owner or `CAP_LEASE`, and a local file system, and `/proc` needs the server's user. The packaged shipper has none of these rights, so it cannot tell whether the file is still open.
It was not given the capability: it parses what outsiders write, and with leases it could hold up any program that opens a file that it can read.
If it stops again before the late lines, and stays down until that file is deleted, the loss has no sign. The files are then the same as after no loss.
It was tried to take a file for `Held` if a new process finds it rotated and the live file has no line yet. The marked test passed, and its twin without late lines failed.
So did `TestRotatingAnEmptyLogRaisesNoAlarm`, `TestLateLinesInAnEmptyRotatedFileRaiseNoAlarm` and `TestTheAlarmComesExactlyWhenItIsDue`: a closed shop got the alarm of [bug 110](110-false-alarm-of-missed-lines.md), and lost its hit ratios. It was not kept.

**Tests.** `TestLateLinesInARotatedFileThatIsDeletedAreAdmitted` and `TestLateLinesAreAdmittedByAShipperThatStartedAfterTheRotation`. `TestLateLinesAreAdmittedByAShipperThatMayTakeNoLease` is marked as open.

**The cost.** A cursor has a new field, which earlier builds ignore. The alarm can be false if the server held the file and wrote nothing more.
If the shipper is paused in the instant for which it has the lease, a program that opens that rotated file for writing waits, by default for up to 45 s.

**A fault of the test.** `TestRealLogrotate` met this alarm in about one of 10,000 combinations (`-seed 796070427772`, combination 1676). A child that another test is starting shares the writer's file, so the close comes late, and the alarm is then right.
Closing under `syscall.ForkLock` was not enough, since that is released before the child's `exec` has closed its files: 9 of 20,000 such closes were late. The tests now wait for the file's `flock`, which the kernel drops after it has told inotify. None of 20,000 was late.

**Tests that are gone.** Commit `540b1430` took out `TestAFileThatIsCompressedAtOnceIsNotHeld`, `TestLateLinesAreAdmittedByAShipperThatMayTakeNoLease`, `TestLateLinesAreAdmittedByAShipperThatStartedAfterTheRotation`, `TestLateLinesInARotatedFileThatIsDeletedAreAdmitted`, `TestLateLinesInAnEmptyRotatedFileRaiseNoAlarm`, `TestRotatingAnEmptyLogRaisesNoAlarm` and `TestTheAlarmComesExactlyWhenItIsDue`.
