# Bug 2262: a restore brings back an accepted gap

**How it showed.** A branch was backed up, had a gap, and had it accepted. The backup was restored beside the note, and the shipper replayed everything. The branch was `behind` with the same gap. No answer was wrong.

**Found by** a model testing the operator's tools.

**Cause.** The acceptance is an event of the folder alone, but the gap is in a batch that is replayed. The note lists the times of gaps, and not which were accepted.

**What was tried.** Two were worked through against the code, and neither was built, since each could accept a gap that nobody has seen:

- Note the accepted times. A new gap can cover the same time, and a replayed gap may get a later end than it had.
- Note each producer's last batch at an acceptance. A producer that has gone back gives other batches those numbers. Nor would it cover a gap that is in the backup, whose record names no producer.

A third was built and undone. A batch's digest covers its gaps, so the note said whether all gaps were accepted, and the store accepted them again once a replay, with no other batch, had paid its debt.
That mended the plain case. The gap still came back in four other forms: after a restart before the replay, beside another producer's new batch, with a newer gap that was not accepted, and if it was in the backup.
That is too little for a rule that grants `exact` with nobody's word.

**Fix.** A gap names its producer, and an acceptance keeps that producer's claim, which the note passes on. A folder that bears the claim out has the very batches whose gaps were accepted, and accepts them again. That covers the four forms.

**Test.** `store.TestAnAcceptedGapStaysAcceptedAfterARestore`.

**Cost.** About 130 bytes in the note for each producer that has had a gap.

**What is left.** A gap comes back if the note is lost too, if an earlier release recorded it, if it joins two producers' gaps, or if the branch itself found it. That costs an `accept-loss --gaps`, and no wrong answer.
