# Bug 347: a coordinator with etcd did not start on a full disk

**How it showed.** A coordinator with etcd answered on a full disk, but after a restart it stayed at 503, "has not caught up". If the disk had been full for 3 minutes, it exited.

**Found by** the tester of the fixes to the fleet's state, with real processes. That tester also found that [the rule for a roster file](../../../docs/internals/fleet-state.md#the-roster) left out a match that came over HTTP. The sentence was wrong, and is mended.

**Cause.** After a failed write, every update of `fleet.db` writes, even one that changes nothing. The start used such updates to check the fleet's name, to read the last seat and to note the roster file, and gave up when they failed.

**Fix.** The start no longer writes its doubt first ([bug 348](348-a-kill-before-the-first-doubt.md)), reads the last seat without an update, and goes on if the roster file cannot be noted.
That is sound: the marks go to etcd, as they did before the restart, and an old note is what a kill just before the write would leave.

**Test.** `e2e.TestACoordinatorWithEtcdStartsAndAnswersOnADiskThatTakesNoWrite`.

**Cost.** The next edit of a roster file that could not be noted may need SIGHUP. If such a process is killed, the next cannot end its seat, as after a lost disk. A new folder still needs room.
