# Bug 576: a stray coordinator's stamp stops all answers (open)

**How it showed.** A branch was tried out with a coordinator of the fleet's authority, whose folder was then thrown away. Once the real fleet added that branch, every question got 503 until `accept-roster`.
So it did after a lost disk, when a new branch dialled the empty coordinator first and `fleet.db` was then put back. No answer was wrong.

**Found by** the tester of the fix of [bug 511](bug-511-an-early-edit-buried-version-1.md), on real processes. That fix causes it.

**Cause.** The branch has the stamp of a version 1 that the fleet never had. That is also all that shows a lost first roster.

**Narrowed.** A coordinator that waits for witnesses leaves no stamp of a bare version 1. It gives no answers meanwhile, and stamps its branches as the wait ends. That ends the second case, if a witness comes in those 25 s.
The 503 now says that such a stamp may be only a stray coordinator's, and that nothing is lost then.
`coordinator.TestAnEmptyDiskThatAwaitsWitnessesLeavesNoStampOfItsFile` and `roster.TestAStampThatMayBeAStrayCoordinatorsIsCalledSo` show these.

**Cost.** A new fleet whose coordinator's certificate is over an hour old has no stamps until it is ready. If its disk is lost before then, the next start takes its file unquestioned.
`TestAFirstRosterIsStampedOnceTheWaitForWitnessesEnds` holds that the stamps do come.

**Why the rest stays.** A stray coordinator that takes its fleet for a new one, or has become ready, must leave stamps as any other does. The ledger has the same bytes in both cases. Undoing the fix would bring back exact answers that lack a branch for good, which is worse.

**Test.** `roster.TestAStrayCoordinatorsFileStopsNoAnswers`, which is expected to fail.
