# Bug 500: a witness that had shown its stamp to an old `coordinator.pem` was silent for a minute

**How it showed.** The only coordinator was restored with a `coordinator.pem` from before a rotation, and restarted 10 s later with the right one. From 25 s after that start until nearly 60 s,
exact answers left out an added branch, which dialled all the while. `036f43a` gave 503 within 5 s.

**Found by** the tester of the fix of [bug 297](297-back-to-before-a-rotation.md), with real processes, in every run of four cases. That fix caused it.

**Cause.** A branch pauses for a minute after it has shown its stamp. That fix made it show the stamp also to a coordinator that it cannot verify, and began the same pause, though that one may not have opened the seal.
Before, such a dial had ended the pause.

**Fix.** The pause ends whenever the coordinator changes from one that the branch can verify to one that it cannot, or back (`follow` in `enrol/refusals.go`). The four cases now get 503 within 5 s.

**Test.** `enrol.TestACoordinatorThatIsTrustedAgainIsShownTheStampAtOnce`.

**Cost.** One more handshake at each such change. A name that leads to coordinators of both kinds in turn, and is refused by both, gets one after each dial.

**Tests that are gone.** Commit `0e3f6ea8` took out `TestACoordinatorThatIsTrustedAgainIsShownTheStampAtOnce`.
