# Bug 103: a coordinator that can write nowhere fails questions

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it shows.** The only coordinator's disk is full or failing. Once any branch has moved on, questions get 503, though a running coordinator is promised to fail none.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** The fix of [bug 18](../fleet/018-unsaved-mark.md): an answer waits until its marks are on a disk.

**Why both cannot be kept.** Say that it answers with batch 2 of a branch, and writes nothing. Then it is killed, and the branch's disk goes back to batch 1. Every disk now has the bytes that it would have if batch 2 had never been sent. In that other run the coordinator must answer exactly with batch 1, so in this one it does too: an exact answer without a batch that it has counted before. A right answer outranks availability.

Leaving the mark with other branches would not help a fleet of one, or one whose others are cut off, and would cost each question a round trip more. Space that is set aside would help with a full disk, but not with a failing one.

**When etcd took the writes, and loses them.** The coordinator writes them again, unless it is killed first. The next one then trusts views that [were declared void](220-a-disk-that-takes-no-change.md), and can bound a missing branch at an older snapshot than an answer had.
Both disks then have the bytes that they would have if the last answers had never been given. To drop the views in both runs would leave missing branches unbounded after every loss of etcd's disk with a restart, and would still miss an etcd that is rolled back.

**Test.** `e2e.TestALoneCoordinatorThatCannotWriteFailsNoQuestion` and `engine.TestAVoidDeedOutlivesEtcdsDiskAndItsProcess`, marked as expected to fail.

**Meanwhile.** Mend the disk: answers resume by themselves. With etcd, either store is enough.

**Tests that are gone.** Commit `f67edf4c` took out `TestAVoidDeedOutlivesEtcdsDiskAndItsProcess`.
