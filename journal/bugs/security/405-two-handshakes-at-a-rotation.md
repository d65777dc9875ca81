# Bug 405: at a rotation, showing the stamp crowded out the renewal on a slow link

**How it showed.** At 128 Kb/s, after 130 earlier rotations, a branch took 31 to 48 s to renew and up to 90% of its link. Before the fix of [bug 345](../fleet/345-a-witness-after-a-rotation.md) it took 12 s and 68%.

**Found by** the tester of that fix, with real processes behind a shaped relay.

**Cause.** The dial that met the new authority set off both the renewal and the showing of the stamp. Each has a handshake with every authority in it, and neither is paid from the share.

**Fix.** After such a dial the stamp waits for the renewal (`awaitRenewal` in `enrol/refusals.go`). A renewed branch shows it in its hello. Otherwise the branch shows it once that coordinator has turned the renewal down, or after 10 s.

**Tests.** `enrol.TestAtARotationTheStampWaitsForTheRenewal` and `TestARenewalThatIsTurnedDownIsToldOf`.

**Cost.** A witness that is off an old roster is heard one handshake later, or up to 10 s later if its renewal is busy with a dead address. A coordinator waits 25 s for it.
A renewal that takes over 10 s still gets the second handshake beside it. The renewal itself is outside the share, as it always was.

**Tests that are gone.** Commit `0e3f6ea8` took out all that this entry names.
