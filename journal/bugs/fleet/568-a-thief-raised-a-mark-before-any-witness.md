# Bug 568: a revoked machine raises its branch's mark before any witness has come

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it shows.** A coordinator lacks a revocation, and has been shown no stamp of it yet. The revoked machine dials, and its batches go into the mark.
The real branch, or the machine that takes its place, is then `behind` until a person runs `treetop accept-loss`. No answer is wrong.

**Found by** asking what the fix of [bug 566](566-a-revoked-machine-was-read.md) leaves.

**Cause.** Until a witness comes, the thief looks like an honest twin, whose batches must not be missed. A mark falls only by an acceptance.

**Why it stays.** A coordinator could keep marks back while it waits for witnesses, or cannot read etcd. A kill would then lose them, and a branch that lost its disk too would be counted in exact answers.
That is worse than a branch that needs a person.

Nor can the thief's batches be taken out of the mark once the witness has come. That machine was honest until it was stolen, and an old disk learns of its last honest batches only from it.
Nothing but the machine's own word says which came after the revocation. To forgive them all would give exact answers that lack acknowledged batches.
The thief's process is also one that no acceptance names, so a loss that only the newer `fleet.db` had accepted is owed again with its batches.

**Tests.** These were marked: `coordinator.TestARevokedMachineThatDialsBeforeAnyWitnessLeavesNoDebt`, the case `8` of `TestAnOutdatedCoordinatorTakesNothingFromAMachineThatAStampShowsToBeRevoked`,
and `roster.TestARevokedMachineThatDialsBeforeAnyWitnessUndoesNoAcceptance`.

**Meanwhile.** Check that the branch owes only the thief's batches, and accept the loss.

## Dropping reports undid an accepted loss

**How it showed.** The tester of bug 566 found it. An old disk that dropped a branch's reports began a new generation of the mark. An acceptance forgives only lower generations, so it had to be made again.

**Fix.** Reports are still voided by a new generation, since earlier builds and the saved views know no other way. But the mark counts it as `unused` until a snapshot is seen in it, and an acceptance is held against the generation before.
So the mark is forgiven just when it would have been with its reports kept. Two marks of one generation can now forgive one another, so the tips of [bug 515](515-old-tips-piled-up.md) are not taken as met while either has an unused one.

**Tests.** `roster.TestVoidedReportsUndoNoAcceptance` and `TestAVoidedMarkDoesNotStandForTheTipsOfAnAcceptance`. `TestNoHistoryWithVoidedReportsHidesALoss` adds voiding to the model of marks, and has passed 60,000 histories.

**Cost.** One more field in such a mark. An earlier build drops it, and the loss may then have to be accepted again, as before.

## A later attempt

[Receipts](../security/984-a-lost-revocation.md) now bring the lost revocation back. So we tried taking a mark back to where it was at the start, if only the revoked machine had raised it since.
`TestARevokedMachineThatDialsBeforeAnyWitnessLeavesNoDebt` then passed. But `TestWhatAMachineAcknowledgedBeforeItsLostRevocationIsOwed` gave an exact answer without acknowledged batches, so it was not kept.

The two differ only in whether the batches came before the revocation, and no coordinator saw them until after it. A receipt with the mark as of the revocation would tell apart only batches that one had seen. That was not built.

## No fix is possible

The machine is out of contact from before its revocation until it dials. So its batches change no byte elsewhere, and the revocation none on it, and both orders leave the same bytes: `TestAThiefsBatchesLookLikeThoseFromBeforeALostRevocation`.
Any record of a batch's time would be the thief's to write. The mark as of the revocation lacks the batches in both orders. What is left is the refusal that we have, and `accept-loss` ends it.
A coordinator whose [note](1363-no-stamp-beside-the-identity.md) survives has its witness before any machine dials.

**Tests that are gone.** `TestARevokedMachineThatDialsBeforeAnyWitnessLeavesADebtThatAcceptLossEnds` has replaced `TestARevokedMachineThatDialsBeforeAnyWitnessLeavesNoDebt`. `TestAnOutdatedCoordinatorKeepsNothingOfAMachineThatIsRevokedAgainBeforeTheRecovery` has replaced `TestAnOutdatedCoordinatorTakesNothingFromAMachineThatAStampShowsToBeRevoked`. Commit `88096316` took out `TestARevokedMachineThatDialsBeforeAnyWitnessUndoesNoAcceptance`, `TestAVoidedMarkDoesNotStandForTheTipsOfAnAcceptance`, `TestNoHistoryWithVoidedReportsHidesALoss` and `TestVoidedReportsUndoNoAcceptance`.
