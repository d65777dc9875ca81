# Bug 23: a restored branch counted without a producer that began after the backup

**How it showed.** A producer sent its first batches after the backup, and was quiet after the restore. The others replayed, and the branch was counted as whole.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** A restored branch waited only for the producers in its backup. [Journal 243](../../decisions/fleet/243-who-vouches-for-a-restore.md) added those in a coordinator's mark, but a producer that began while the link was down is in neither.

**Fix.** No disk can know of that producer, so the branch waits for a person. After `treetop restore` it is behind until `treetop accept-loss`.
`--no-new-producers` gives that word beforehand, and the branch then needs only the replay and a mark.

**Test.** `e2e.TestARestoredBranchIsNotCountedWithoutAProducerThatNoDiskKnows`, `e2e.TestARestoreWaitsForAPersonUnlessTheyHaveRuledOutNewProducers`.

**Cost.** A restore takes one more command, or a flag.
