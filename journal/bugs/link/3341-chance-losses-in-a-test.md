# Bug 3341: chance losses made a bucket pass for a rate

**How it showed.** A link of 128 Kb/s behind a bucket of 64 KB was rated at 256, and carried up to 91% of its rate. That was about one link in 500 of those with bursts of loss, deep queues and wrong rosters.

**Found by** a model testing the links, with `protocol.TestAwkwardLinksKeepTheirShareThroughTakeoversAndRestarts`.

**Cause.** [The test](../../decisions/link/3001-a-rate-from-what-is-dropped.md) takes two drops close together for an overflow. A burst of loss has those too, while the bucket and the queue still have room.

**Fix.** The overflow is followed back only while its rate stays that of its last part. It is also capped by what the link delivered once it had fallen behind, and no longer by the mean since the start. The cap alone left 2 of 200 links overrated.

**Test.** `protocol.TestChanceLossesDoNotMakeABucketPassForARate`.

**Cost.** Under busy hosts, the lowest hundredth of the reference links is rated at 0.74 to 0.83 of the truth, as before within 0.02.
