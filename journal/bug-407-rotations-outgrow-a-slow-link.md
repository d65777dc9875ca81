# Bug 407: after about 100 rotations, handshakes outgrow a slow link (open)

**How it showed.** At 128 Kb/s with a queue of 2 s, a rotation after 100 earlier ones took 57% of the link, and after 160 no branch connected.
A coordinator on an empty disk waits 25 s for a witness that is off its roster. After up to 75 rotations it always heard one within 12 s. After 100 or 130 it did in 6 of 10 runs, and in 2 of 10 before the fix of [bug 405](bug-405-two-handshakes-at-a-rotation.md).

**Found by** the tester of the fix of bug 376, and the witness while the fix of bug 405 was checked, with real processes behind a shaped relay.

**Cause.** Every handshake carries every authority, in a burst that overruns the link's queue. QUIC keeps only so much of a handshake behind a lost packet.

**Tried.** Holding the next renewal back while the stamp is shown did not cure it: the witness was still missed in one run of five, and in a sixth run the first connection failed.

**Not tried.** A branch could name its authority in its hello, and be sent only the later ones. That changes the handshake.

**Test.** `enrol.TestAHandshakeFitsASlowLinksQueueAfterManyRotations` is marked as expected to fail. It measures the cause, which is the size of the certificates.
