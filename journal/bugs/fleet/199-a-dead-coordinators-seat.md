# Bug 199: a dead coordinator keeps changes from being confirmed

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it shows.** A coordinator is killed, and does not come back on its folder, or does on a copy or an earlier snapshot of it. While half of the branches on its roster are away, each edit of the roster and each revocation is in force, but gets 503.
That is so at night in a chain of shops, in a fleet that has no branch yet, and for a revocation among two branches.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** Its [seat](../../../docs/internals/fleet-state.md) binds the others for 14 days.

**What was mended.** There was no way out but to wait. `treetop accept-roster --dead-coordinators` now ends the seats of all coordinators that do not read etcd within 5 s.

**Why the rest stays.** A dead coordinator looks like one that is cut off with most of the branches, and is answering. To confirm the change would bring back [bug 17](017-cut-off-from-etcd.md). Only a person can tell.

**Test.** `e2e.TestAChangeIsConfirmedBesideADeadCoordinatorWhileTheBranchesAreOff`, marked as expected to fail, and `TestAPersonCanWriteOffACoordinatorThatIsGoneForGood`.

**Meanwhile.** Keep coordinators' folders across restarts, or run that command.

**Tests that are gone.** Commit `02d567ec` took out `TestAPersonCanWriteOffACoordinatorThatIsGoneForGood`.
