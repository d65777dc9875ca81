# Bug 423: a witness waited twice, and came too late

**How it showed.** The only witness of a lost change had just restarted, and waited 19 s for room on its link. It then met a rotation, and its renewal spent 10 s on dead addresses. For 1 to 4 s the coordinator answered exact without it.

**Found by** the tester of the fix of bug 405, which caused it.

**Cause.** That fix holds the stamp back for up to 10 s during a renewal. A coordinator waits 25 s, of which a restarted branch may have used 20.

**Fix.** In a process's first 30 s, the stamp waits until its 20th second at most.

**Test.** `enrol.TestABranchThatHasWaitedToDialDoesNotWaitToShowItsStampToo`.

**Cost.** A branch that meets a rotation just then makes both handshakes at once, which a slow link may have no room for.

**Tests that are gone.** Commit `0e3f6ea8` took out `TestABranchThatHasWaitedToDialDoesNotWaitToShowItsStampToo`.
