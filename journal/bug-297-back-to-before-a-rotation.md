# Bug 297: a coordinator that goes back to before a rotation is shown no stamp (open)

**How it shows.** The only coordinator is backed up, with `fleet.db` and `coordinator.pem`. While its one branch is off, the authority is rotated and a second branch is added. The backup is put back, and the first branch returns.
Exact answers leave out the second branch for good, though that dials all the while. If any branch of the old roster has met the rotation, answers are incomplete instead, and do not list the added branch.

**Found by** the tester of the fix of [bug 345](bug-345-a-witness-after-a-rotation.md), with real processes, in 3 of 3 runs. That fix did not cause it.

**Cause.** The witness trusts only the new authority, so it ends the handshake itself. It could not show its stamp anyway: that needs the same handshake, and the coordinator cannot open the seal of a later authority.

**Why it is open.** A fix seems possible, but none is small, and none was built. These were weighed.

- The coordinator could take a failed handshake as the sign. Any stranger can fail one, and could then stop the answers.
- The branch could accept the old certificate in order to show its stamp. The coordinator could not tell that stamp from noise, and a rotation exists so that branches stop talking to whoever has the old key.
- The branch could show the new authority's certificate, which the old one has signed. That needs a new exchange in which neither side trusts the other. It proves a rotation and no lost change, so the coordinator would have to stop answering
  until a person gave it the new `coordinator.pem`. It would also need a way to write off a successor that a thief of the old key has signed.

**Test.** `coordinator.TestAWitnessFromAfterARotationShowsThatTheRosterIsOld`, marked as open.

**Meanwhile.** Back up `coordinator.pem` again after each rotation, or use etcd.
