# Bug 100: a lost change that no branch has witnessed (partly open)

**How it shows.** The only coordinator, which has no etcd, loses its disk after a revocation, a roster change or a join. No branch that heard of the change shows that. The coordinator then answers as if the change had never been made.

**Cause.** The stamps of [bug 5](bug-05-coordinator-with-an-old-disk.md) are nearly the only evidence outside headquarters, and only admitted branches could show or get one.

**What was mended.**

- A branch that is refused shows its stamp (`enrol/refusals.go`). An added branch may be the only witness of its own addition, and the old roster does not admit it. The stamp is sealed, so a rogue cannot make one up.
- If the refusal is right, the branch gets the newer stamp. A revoked machine that goes on running then shows its own revocation to a coordinator that has lost it. A thief can delete the file, so nothing counts on that.
- A certificate that was signed while its invitation was open shows a lost join. The invitation ends, and the identity that it was to replace is revoked (`Ledger.WitnessJoin`).
- The reply to an edit or a revocation says `unwitnessed` if no branch has the stamp, and the commands then ask for a backup.

**What was tried, and not kept.**

- Failing a change that no branch has witnessed, in a fleet that has had a branch. Nine tests of ordinary administration failed: a fleet's only branch could never be revoked or replaced.
- Answering nothing from an empty folder once a branch shows any stamp, until `accept-roster`. The marked test of that time passed. But every lost disk then needs a person, also where nothing was ever changed, and four tests of recovery failed.
  It does not help with an old disk, nor if the thief deletes its stamp.

**Why the rest stays.** Take two runs. In one, a branch is revoked while no branch is connected, and the disk is then put back from before that. In the other, the coordinator is just restarted.
Every disk and every message is then the same in both. To refuse in the first is to need a person after each restart.
A witness that is cut off, or has yet to dial when the others have connected, is as good as none until it arrives.
A coordinator could stay unready for 10 s after each start, however many branches were in. That would end the second case and not the first, and make every restart that much longer, so it does not.

**Test.** `coordinator/no_witness_test.go`, where the open case is marked, as is `TestAWitnessThatHasYetToDialShowsThatTheRosterIsOld`, `coordinator.TestARefusedBranchShowsThatTheRosterIsOld` and `enrol.TestACertificateShowsThatItsJoinWasLost`.

**Cost.** A refused branch makes one more handshake a minute with each coordinator.

**Meanwhile.** Use etcd, or back up `fleet.db` after each change.
