# Bug 520: the check's timed questions queued behind each other

**How it showed.** `treetop lab check --rogue --forgetful --branches 8 --hour 12s --seed 593690` broke `three-rounds` twice. Two cold questions had two rounds each, and took 3.2 s at best on round trips of 800 ms.

**Found by** a tester's run on the reference links. A second run with that seed passed.

**Cause.** The check was wrong, and the coordinator kept its promise. In all eight askings the job took 1.61 to 1.62 s from its start, which is two round trips, and no branch saw a fourth read.
The rest was spent in [the queue](../../../docs/internals/scheduling.md#the-queue), where a job waits while those ahead of it are expected to cost 4 s. Each job started within milliseconds of the end of the one before it.

The check asks eight questions at once, and asked a slow one again as soon as it was answered. By then the other had just started. So the two took turns through all four askings, and the best of four removed nothing.

The record does not hold the costs. A cold question is priced at up to twice another, and [a link's rate](../../../docs/internals/link.md#the-rate) is believed only once it is tested, so the links were probably still priced as slow ones.

**Tried, and undone.** A question that was too slow, but fitted its rounds from the start of its job, got its remaining askings alone. That ended the false failure.
But its second reader showed that it was less strict. A coordinator that takes a fourth round trip before the job, and only beside other questions, failed 8 trials of 8 before and none after.
The check's clock cannot tell that from the queue, so the check stays as it was. The counts of rounds and of reads at each branch can tell them apart, and were right in this run.

**Test.** `check.TestTrialsTellQueueingFromRounds` has six stand-ins for a coordinator. The honest one with a queue is marked as open.

**Tried again, and undone.** Such a question was asked again behind others like it that had half a round trip left. That passed every honest stand-in, and found all 60 cheats of `TestTrialsFindARoundThatOnlyACrowdBringsOut`.
But its second reader planted a round that a cold question takes only beside a different one. On real processes the old check found that in 2 runs of 2, and the new one in none of 4.

**Fixed** by giving the trials a new coordinator: see [313](../../decisions/lab/313-the-check-under-one-authority.md).

**Tests that are gone.** `TestTrialsCountEveryWaitAsRounds` has replaced `TestTrialsTellQueueingFromRounds`.
