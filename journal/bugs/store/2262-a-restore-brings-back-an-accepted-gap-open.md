# Bug 2262: a restore brings back an accepted gap (open)

**How it showed.** A branch was backed up, had a gap, and had it accepted. The backup was restored beside the note, and the shipper replayed everything. The branch was `behind` with the same gap. No answer was wrong.

**Found by** a model testing the operator's tools.

**Cause.** The acceptance is an event of the folder alone, but the gap is in a batch that is replayed. The note lists the times of gaps, and not which were accepted.

**Fix.** None. Two were worked through against the code, and neither was built, since each could accept a gap that nobody has seen:

- Note the accepted times. A new gap can cover the same time, and a replayed gap may get a later end than it had.
- Note each producer's last batch at an acceptance. A producer that has gone back gives other batches those numbers. Nor would it cover a gap that is in the backup, whose record names no producer.

A third was built and undone. A batch's digest covers its gaps, so the note said whether all gaps were accepted, and the store accepted them again once a replay, with no other batch, had paid its debt.
That mended the plain case. The gap still came back in four other forms: after a restart before the replay, beside another producer's new batch, with a newer gap that was not accepted, and if it was in the backup.
That is too little for a rule that grants `exact` with nobody's word.

A sound fix must know a gap by its batch's contents, though one record may join the gaps of thousands of batches.

**Test.** `store.TestAnAcceptedGapStaysAcceptedAfterARestore`, which is expected to fail.
