# Bug 1363: a coordinator's identity was no witness

**How it showed.** A branch was added while none was connected. `fleet.db` then went back, or the folder was lost, and an answer was exact without that branch. The disk with `coordinator.pem` had survived.

**Found by** a model listing the known bugs.

**Cause.** Only branches and the coordinators' folders kept a stamp. And for an hour after any renewal or rotation, a new folder did not wait for a witness.

**Fix.** A coordinator keeps a sealed stamp in a note beside its identity, and hears it as it would a branch. The package's identity is read-only, so `--note` can name another place.
The note replaces the one of [bug 985](985-a-move-to-etcd-in-the-wrong-order.md). It vetoes an empty etcd, so a hand-over now goes ahead at an etcd that has only vetoes which the lone store answers.
The hour without a wait now runs from `pki init`. What it can still hide, where the note is lost too, is part of bug 985.

**Tried first.** A note that followed the store every second would have taken the stamp of a rehearsed restore on the same machine, and stopped the real coordinator. It is written at a confirmed change, and when the wait for witnesses ends.
A note that was heard before the roster file left a lost folder with no roster, so no branch could show its receipts before `accept-roster`.

**What it broke.** A model testing this fix stopped a healthy fleet twice: with the note of a false start whose folder was then given up, and with `accept-roster` at a rehearsal that shared the note.
So a note with only a first roster now gives way to a store that was not empty, and a note names the store whose coordinator may write it (`TestTheNoteOfAFalseStartStopsNobody` and `TestARehearsalThatAcceptsAnOldBackupLeavesTheNoteAlone`).

**Test.** `TestALostChangeIsNoticedIfTheIdentitysDiskSurvives`, `TestARehearsedRestoreLeavesTheNoteAlone`, and those that call `ageFleet`.

**Cost.** One more small synced file for each change, written while the branches save theirs. Questions and batches pay nothing. A second fleet on new folders with the same identity needs the note deleted.
A note that cannot be written is logged, and stops no change.
