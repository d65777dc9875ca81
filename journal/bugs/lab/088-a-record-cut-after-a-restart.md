# Bug 88: the benchmark's judge called a right answer wrong

**How it showed.** CI failed `TestARecordIsCheckedAfterAPowerLoss` with the seed 1799155997539027626, and its log was cut before the reason.
With that seed, two of eight runs side by side failed: "the snapshot of b0002 ends at batch 68, but no more than 64 had been sent".
Both failed only on the first part of a record, which the test cuts short on purpose. Their whole records had no wrong answer and no lost batch.

**Found by** CI, which refused a submission.

**Cause.** Hosts tell the hub of acknowledgements once a second, so a host that is killed has sent batches that the record lacks. It repeats them after its restart.
The judge allowed for that in two ways, and both missed:

- It allowed for a record whose last acknowledgement came before its last answer. But the hub dates acknowledgements 20 ms late, and these records were cut 17 and 15 ms after a bulletin.
- It allowed for the ten seconds after a lost host's return. But it asked how many batches had been sent by an hour from now, which is never within those.

**Fix.** `record.unrecorded` takes the 20 ms off again, and treats any time after the record's end as that end. The fault test is unchanged. Both kept records now pass, as did eight more runs with that seed.

**Test.** `bench.TestARecordKnowsWhenItMayLackAcknowledgements`, with the times of a failed run.

**Cost.** If a record ends within ten seconds of a lost host's return, that host's snapshots may be up to 1,000 batches past the record. So may every branch's, if it ends within a phase, where the first allowance now always holds. They are still recounted, and held against all that was acknowledged before the question.
