# Bug 546: an etcd from a snapshot was believed without a wait for witnesses

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it shows.** b2 is added while b1 is down. etcd goes back to a snapshot from before that, and no coordinator that has the change runs. One that starts gives exact answers without b2, until that has dialled.

**Found by** asking what the fix of [bug 521](521-an-empty-etcd-was-begun-without-witnesses.md) leaves. A test then showed it.

**Cause.** An etcd with an edited roster was taken to make up for any folder.

**What was mended.** A coordinator whose `fleet.db` is new, a copy or over 3 minutes old waits 25 s with etcd as it does without. A new fleet still does not, since its branches are noted as having come without a stamp.

A second reader saw that our argument for the rest was too wide. A coordinator renews its seat in etcd before its folder has the renewal, so an etcd that lacks the folder's last one has gone back.
Such a start marks etcd as just begun, before it mends it. So it waits, and so do its next start and any other coordinator that starts meanwhile.
Its tester found that a coordinator on a backup of `fleet.db`, which names no seat, mended the seats unnoticed if it started first. So a start also looks for the newest renewal of any seat in its folder.
With real processes the first case gave 11 wrong answers before the fix and none after, and the second 7 and none.

**What stays.** With a recent folder, and a snapshot that has its last renewal, both stores and all that the coordinator hears are the same as in an ordinary restart. Only a wait after every restart would end that, as in [bug 100](100-a-change-without-a-witness.md), which says how that attempt went.

**Test.** `coordinator.TestACoordinatorThatMissedAChangeWaitsForWitnessesOnAnOldEtcd`, where that case is marked, and `roster.TestAnEtcdThatLacksTheFoldersLastRenewalIsJustBegun` and `TestAnEtcdThatLacksARenewalOfACopiedFolderIsJustBegun`.

**Cost.** With etcd, each new coordinator, and each that was down for over 3 minutes, takes 25 s to be ready. That held already if the roster had never been edited, and the certificate was over an hour old.
So does one whose last renewal etcd lacks, as after a restore or a move of etcd. In a new fleet it holds for a coordinator that is not ready within 25 s of the first branch.

**Meanwhile.** After etcd is restored, start the coordinator with the newest folder first, and the others when it is ready.

**Tests that are gone.** Commit `02d567ec` took out `TestACoordinatorThatMissedAChangeWaitsForWitnessesOnAnOldEtcd`. Commit `88096316` took out `TestAnEtcdThatLacksARenewalOfACopiedFolderIsJustBegun` and `TestAnEtcdThatLacksTheFoldersLastRenewalIsJustBegun`.
