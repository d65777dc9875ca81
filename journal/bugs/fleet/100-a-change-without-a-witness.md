# Bug 100: a lost change that no branch has witnessed

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it shows.** The only coordinator, which has no etcd, loses its disk after a revocation, a roster change or a join. No branch that heard of the change shows that. The coordinator then answers as if the change had never been made.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** The stamps of [bug 5](005-coordinator-with-an-old-disk.md) are nearly the only evidence outside headquarters, and only admitted branches could show or get one.

**What was mended.**

- A branch that is refused shows its stamp (`enrol/refusals.go`). An added branch may be the only witness of its own addition, and the old roster does not admit it. The stamp is sealed, so a rogue cannot make one up.
- If the refusal is right, the branch gets the newer stamp. A revoked machine that goes on running then shows its own revocation to a coordinator that has lost it. A thief can delete the file, so nothing counts on that.
- A certificate that was signed while its invitation was open shows a lost join. The invitation ends, and the identity that it was to replace is revoked (`Ledger.WitnessJoin`).
- A coordinator used to be ready once its old roster was in, so it gave a wrong exact answer until a witness off that roster had dialled. `fleet.db` now names its own inode and time of birth.
  If it is a copy, or is new and a branch comes with a stamp, the coordinator waits 25 s. A plain restart does not wait.
  It first waited 10 s, but since the fix of bug 122 a branch that has just restarted may wait 20 s before it dials (`TestAWitnessThatWaitsForRoomOnItsLinkShowsThatTheRosterIsOld`).
- Three more kinds of start wait too: one after a start that had not finished waiting, one on a `fleet.db` that was last written over 3 minutes ago, as in a snapshot of the disk,
  and one on an empty disk when the coordinator's certificate is over an hour old, whatever the first branches show. Each is a case of `TestAWitnessThatHasYetToDialShowsThatTheRosterIsOld`.
- A restart made an outdated coordinator forget the stamps that it had been shown, so it answered if their witnesses had gone meanwhile. `fleet.db` now keeps them (`TestARestartDoesNotMakeACoordinatorForgetThatItIsOutdated`).
  The tester of the core found this too, with real processes: after such a restart, exact answers lacked a confirmed branch for the minute until that witness showed its stamp again.
- The reply to an edit or a revocation says `unwitnessed` if no branch has the stamp, and the commands then ask for a backup.

**What was tried, and not kept.**

- Failing a change that no branch has witnessed, in a fleet that has had a branch. Nine tests of ordinary administration failed: a fleet's only branch could never be revoked or replaced.
- Answering nothing from an empty folder once a branch shows any stamp, until `accept-roster`. The marked test of that time passed. But every lost disk then needs a person, also where nothing was ever changed, and four tests of recovery failed.
  It does not help with an old disk, nor if the thief deletes its stamp.

**Why the rest stays.** Take two runs. In one, a branch is revoked while no branch is connected, and the disk is then put back from before that. In the other, the coordinator is just restarted.
Every disk and every message is then the same in both. To refuse in the first is to need a person after each restart.
A witness that is cut off is as good as none until it arrives. So is one that has yet to dial, where the start looks like an ordinary one: the whole disk went back to a snapshot of the last 3 minutes,
or it is empty, the certificate is new, and the branches that have come have no stamp. Only waiting 25 s after every restart, and at the first start of every trial, would end those, and a witness can be later than any wait.
A second reader tried the wait after every restart. It passes the marked case of bug 546, but not that of a new certificate on an empty disk. Every plain restart then has no answers for 25 s,
and all eight cases of `TestAWitnessThatHasYetToDialShowsThatTheRosterIsOld` run out of time before their fault. It was not kept.

**Test.** `test/e2e/roster_witness_rotation_test.go`, where the open case is marked, as are two cases of `TestAWitnessThatHasYetToDialShowsThatTheRosterIsOld`, `e2e.TestARefusedBranchShowsThatTheRosterIsOld` and `enrol.TestACertificateShowsThatItsJoinWasLost`.

**Cost.** A refused branch makes one more handshake a minute with each coordinator. A coordinator without etcd takes 25 s to be ready after a restore, a move to another disk, a lost disk, or the upgrade to this build. So it does after it was down for over 3 minutes, and at its first start if its certificate is over an hour old. Questions wait for that ([bug 320](../scheduling/320-a-question-gave-up-too-soon.md)).

**Meanwhile.** Use etcd, or back up `fleet.db` after each change.

**Tests that are gone.** `TestAnIdentityShowsThatItsJoinWasLost` has replaced `TestACertificateShowsThatItsJoinWasLost`.
