# Bug 418: a running coordinator whose disk hangs is written off as dead (open)

**How it showed.** In a test, a coordinator's write to its folder took 6 s, and the write-off of dead coordinators ended its seat.
By the code, changes are then confirmed without it until it can save. If it is started without `--etcd` before that, it can answer exact without them.
So can one that was written off while it was cut off from etcd, and comes back with a full disk.

**Found by** reading the code for the fix of [bug 416](bug-416-a-full-disk-passed-for-death.md).

**Cause.** A coordinator shows life only after its write has ended, and the command waits 5 s. It takes its seat back only once it can save.

**Why it is open.** No fix was tried. A loop that answers each call without touching the disk should mend the first case, for one more write to etcd by each coordinator at each change.
Until then, run the command only while every running coordinator can write to its disk.

**Test.** `roster.TestACoordinatorWhoseDiskHangsIsNotWrittenOff`, expected to fail.
