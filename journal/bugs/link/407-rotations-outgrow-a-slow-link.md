# Bug 407: after about 100 rotations, handshakes outgrew a slow link

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** At 128 Kb/s with a queue of 2 s, a rotation after 100 earlier ones took 57% of the link, and after 160 no branch connected.
A coordinator on an empty disk waits 25 s for a witness that is off its roster. After up to 75 rotations it always heard one within 12 s. After 100 or 130 it did in 6 of 10 runs, and in 2 of 10 before the fix of [bug 405](../security/405-two-handshakes-at-a-rotation.md).

**Found by** the tester of the fix of bug 376, and the witness while the fix of bug 405 was checked, with real processes behind a shaped relay.

**Cause.** Every handshake carried every authority, in a burst that overruns the link's queue. QUIC keeps only so much of a handshake behind a lost packet.

**Tried first.** Holding the next renewal back while the stamp is shown did not cure it: the witness was still missed in one run of five, and in a sixth run the first connection failed.

**Fix.** A branch puts the pin of its authority in the server name of its hello, and the coordinator sends only the later authorities (`keyPairFor` in `pki/verify.go`). The branch verifies them as before, so the name decides nothing about trust.
A coordinator of an earlier build ignores the name, and a branch of one is still sent every authority.
On the same link, after 100, 160 and 300 rotations, a branch now connected in 2 s. It followed one more rotation in 4 s, with at most 21% of the link, as in a fleet that has never rotated.

**Fix, for the witness.** A stamp needs no chain: the coordinator keeps its former authorities, and so can open the seal. **Found by** a second reader.
If a handshake has over 32 certificates, or overruns QUIC's buffer, the branch also shows its stamp with a hello that names no known authority, at most every 10 s (`showUnchained` in `enrol/refusals.go`).
It cannot verify that coordinator, so the stamp goes in envelopes and the reply is ignored.
On a simulated link of 128 Kb/s, with no loss and with 2%, a rough form was heard after 5 to 6 s in all 12 runs with 100, 160 and 300 missed rotations. Without it that took 31 to 83 s with 100, and over 90 s with more.

**Still open** for a branch that has itself missed about 100 rotations, and while either end runs an earlier build. Such a branch needs every signature since its own authority, because the old keys are gone and can sign no shorter way.
A new invitation brings such a branch back.
Its stamp can still be late while either end runs an earlier build. A coordinator from before the first fix sends the chain whatever the hello names.
The fix's tester showed, with real processes, that it is also late if the branch restarts as the coordinator goes back. Its handshakes have used up the share, so it waits up to 20 s before it dials, and is heard after 25 to 29 s.
With 100 to 170 missed rotations, exact answers left it out in 1 run of 40 with one address, and in 12 of 29 with three. With 30 and three addresses they did in 5 of 10. Before the fix they did in every run with 130.
To dial sooner would break the share, and to wait longer only moves the number. This case has no test of its own.

**Tried: several handshakes.** The coordinator sent only the oldest 32 successors. The branch followed them, and named the last in its next hello. It remembered that one only for the one application, so no thief's successor could stay.
On a simulated link of 128 Kb/s, with no loss and with 2%, a coordinator turned the renewal down and was then shown the stamp:

| Rotations missed | Stamp heard after, as it is | With several handshakes | Their busiest 20 s |
| --- | --- | --- | --- |
| 100 | 19 s, or not in 90 s | 18 to 19 s | 73% of the link |
| 160 | not in 90 s | 24 to 25 s | 85% |
| 300 | not in 90 s | 39 to 42 s | 98% |

So the branch gets through, but with the same bytes. It takes more of the link than the 64 to 68% of the failing handshakes, and from 160 rotations on the witness is still about as late as the 25 s allow, or later. Pacing would make it later still.
A branch of an earlier build that names its authority could no longer connect after 33 missed rotations, unless hellos also said who can take a part of the chain. That is a new step in every renewal, join and showing of a stamp, and it was not kept.

**Test.** `link.TestABranchConnectsOverASlowLinkAfterManyRotations` and `pki.TestAHandshakeCarriesOnlyTheAuthoritiesThatABranchLacks`. For the witness, `link.TestAWitnessThatHasMissedManyRotationsIsHeardInTime` and `enrol/long_chain_test.go`. The marked `enrol.TestAHandshakeFitsASlowLinksQueueAfterManyRotations` shows what is left.

**Cost.** A hello has 53 more bytes, which fit in its padding. Whoever sees it can tell which authority the branch has. The pin is no secret: a coordinator shows that certificate to anyone who applies.
A branch that has missed over 30 rotations makes one more short handshake, at most every 10 s, until it is renewed. Such a branch can be led to show its stamp to whoever has the fleet's hash secret, even if it has met no rotation.
That handshake takes about 8 points of a link of 128 Kb/s for each address, so the share is passed sooner: 56 to 60% in place of 48% after 50 rotations, with two.

**Tests that are gone.** Commit `0e3f6ea8` took out `TestAHandshakeFitsASlowLinksQueueAfterManyRotations` and `enrol/long_chain_test.go`. Commit `7fd57282` took out `TestAWitnessThatHasMissedManyRotationsIsHeardInTime`.
