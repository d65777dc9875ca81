# Bug 511: an edit before any branch had dialled buried the fleet's version 1

**How it showed.** The only coordinator lost its disk, and started with a stale file that lacked `c`. The fleet's roster had never been edited. One rate was changed before any branch had dialled.
All three branches then returned with their stamps, and answers were exact without `c`, for good. Without the edit they got 503.

**Found by** a lead of an earlier tester. Another reproduced it with real processes, and also wrote the fix.

**Cause.** An edited roster covered every stamp of version 1, since that is often only the file of a coordinator that found no roster. Here it was the fleet's roster.

**The first fix** called a roster `blind` if its first edit came before any branch was heard, and had that cover only a version 1 that it had had.
The bug stayed if a branch without a stamp was heard before the edit, or if an earlier build made the edit.

**Fix.** No roster covers a version 1 that it has not had, and `blind` is gone. A new fleet's own version 1 is in its history, so an early edit there needs no person.
A folder's version 1 that gives way in a move to etcd is put into the history, as in [bug 517](517-a-move-to-a-blind-roster.md).

**Tests.** `roster.TestAnEditBeforeAnyBranchIsHeardDoesNotCoverAnotherFirstRoster`, `TestAnEditAfterOnlyANewBranchWasHeardDoesNotCoverAnotherFirstRoster`, `TestANewFleetThatIsEditedEarlyNeedsNoPerson`,
`TestAMoveToAnEditedRosterThatHasHeardANewBranchNeedsNoPerson` and `e2e.TestAnEditOnAnEmptyDiskDoesNotBuryTheFleetsFirstRoster`. With real processes the answer was exact without the branch before the fix, and is 503 now.
`TestWhichStampsALedgerCovers` held the old rule, that the stamp of another version 1 is covered. It now holds that it is not.

**Cost.** The ledger of this bug has the same bytes as that of a sound fleet whose branch has met a stray coordinator, so that now stops the answers until `accept-roster`.
It takes a coordinator on an empty disk, a file that was never the fleet's roster, and a branch without a stamp that reaches it before any branch with one. A fleet whose roster was never edited already stopped so.

**Tests that are gone.** Commit `88096316` took out `TestAMoveToAnEditedRosterThatHasHeardANewBranchNeedsNoPerson`, `TestANewFleetThatIsEditedEarlyNeedsNoPerson`, `TestAnEditAfterOnlyANewBranchWasHeardDoesNotCoverAnotherFirstRoster`, `TestAnEditBeforeAnyBranchIsHeardDoesNotCoverAnotherFirstRoster` and `TestWhichStampsALedgerCovers`.
