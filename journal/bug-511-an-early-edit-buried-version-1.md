# Bug 511: an edit before any branch had dialled buried the fleet's version 1 (partly open)

**How it showed.** The only coordinator lost its disk, and started with a stale file that lacked `c`. The fleet's roster had never been edited. One rate was changed before any branch had dialled.
All three branches then returned with their stamps, and answers were exact without `c`, for good. Without the edit they got 503.

**Found by** a lead of an earlier tester. Another reproduced it with real processes, and also wrote the fix.

**Cause.** An edited roster covered every stamp of version 1, since that is often only the file of a coordinator that found no roster. Here it was the fleet's roster.

**Fix.** A roster whose first edit came before any branch was heard is `blind`, and so are its later versions. It covers only a version 1 that it has had. A new fleet's own version 1 is in its history, so an early edit there needs no person.

**Still open** if a branch without a stamp is heard before the edit: a new one, or one that has lost its disk too. That is [bug 100](../README.md#known-issues), but the edit makes it last.
The ledger then has the same bytes as that of a sound fleet whose branch has met a stray coordinator with another file. That branch's stamp must yield, or the stray would stop the fleet. It is also open if an earlier build makes an edit.

**Tests.** `roster.TestAnEditBeforeAnyBranchIsHeardDoesNotCoverAnotherFirstRoster` and `TestANewFleetThatIsEditedEarlyNeedsNoPerson`. `TestAnEditAfterOnlyANewBranchWasHeardDoesNotCoverAnotherFirstRoster` is marked as open.
`TestWhichStampsALedgerCovers` held the old rule for a ledger that had heard no branch. It now runs every case with and without one, and only the stamp of another version 1 differs.

**Cost.** The stored roster has the new field `blind`. In a fleet whose roster is blind, a branch that has taken the stamp of another version 1, from a coordinator on an empty disk with another file, stops the answers until `accept-roster`.
