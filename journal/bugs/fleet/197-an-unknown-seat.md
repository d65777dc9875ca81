# Bug 197: a coordinator whose seat the others do not know

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it shows.** A coordinator is cut off from etcd, with most branches. Another confirms a change without waiting for it, and no branch of that majority hears of the change. The first answers without it.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** A change waits only for [the seats](../../../docs/internals/fleet-state.md) that its coordinator knows. It knows none for the first in three cases.

- etcd was wiped, and no running coordinator has the seat in its folder.
- It was started on a clone of the first one's whole disk, made after the cut or in the two minutes before, and so ended that seat as its own earlier one. The first takes it again as soon as it reaches etcd.
- One of the two runs a build from before seats. Such a pair is as it was before [bug 17](017-cut-off-from-etcd.md) was fixed.

**What was mended.** Any copy of the folder used to end the seat. `fleet.db` now names its own inode and time of birth, and a copy ends none (`roster.TestOnlyTheOriginalFolderEndsTheSeatOfItsLastProcess`).
The cost is that a coordinator which is killed, and then restored from a backup of that run, leaves a seat behind, as one with a lost disk does ([bug 199](199-a-dead-coordinators-seat.md)).

Any clone of the whole disk used to end it too, such as last night's snapshot of a machine that only seems dead. Each renewal of a seat now names an earlier one that its process has synced to its disk.
A folder that lacks that one is not the folder that the process went on using, and ends no seat. A plain kill or power cut cannot look like that (`roster.TestAnEarlierCloneOfADiskEndsNoSeat`).
The cost is again a seat left behind, if the process was really dead.

A coordinator also went on relying on a seat that it knew another to have ended, and on one that it had taken again just after a change. It now has no majority until it holds the seat and has read etcd since
(`roster.TestASeatThatWasEndedIsNotReliedOnUntilItIsTakenAndTheStoreIsRead`).

**Why the rest stays.** In the first case the second coordinator sees what it would see in a new fleet, and in the second what it would see after a plain restart.
To be safe in those, every change would need half of the branches: a new fleet could confirm no roster, and a fleet that is off at night no revocation.
The branches' stamps do not tell the first case from a move to etcd that starts the new coordinator first, and the clone has every byte that the original had when it last reached etcd.
An earlier build asks for no majority and waits for no seat, whatever this one does. If it makes the change, it confirms it without a word to this one. If it is the one that is cut off, it has left no sign in etcd that it is still running.

**What was tried, and not kept.** A coordinator that found no seat in etcd stored one for an unknown coordinator. The marked test passed and 20 others failed, since every new fleet then had a dead coordinator for 14 days.
A second reader's narrower idea was not built: to store that seat only if a branch shows a stamp that this etcd did not give. It does nothing while all branches dial the other coordinator.
And a move to etcd that starts the new coordinator first would then need `accept-roster --dead-coordinators`, or half of the branches for each change.

**Test.** `roster.TestACoordinatorWhoseSeatIsUnknownHoldsUpAChange`, marked as expected to fail, has the first two cases. `TestAChangeByAnEarlierBuild` and `TestAnEarlierBuildThatIsCutOffHoldsUpAChange`, also marked, have the third in both directions. In them a ledger that takes and calls no seat stands for the earlier build.

**Meanwhile.** Give each coordinator its own folder, and finish an upgrade before you change the roster.

**Tests that are gone.** Commit `88096316` took out all that this entry names.
