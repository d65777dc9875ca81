# Bug 520: the check's timed questions queued behind each other

**How it showed.** `treetop lab check --rogue --forgetful --branches 8 --hour 12s --seed 593690` broke `three-rounds` twice. Two cold questions had two rounds each, and took 3.2 s at best on round trips of 800 ms.

**Found by** a tester's run on the reference links. A second run with that seed passed.

**Cause.** The check was wrong, and the coordinator kept its promise. In all eight askings the job took 1.61 to 1.62 s from its start, which is two round trips, and no branch saw a fourth read.
The rest was spent in [the queue](../docs/scheduling.md#the-queue), where a job waits while those ahead of it are expected to cost 4 s. Each job started within milliseconds of the end of the one before it.

The check asks eight questions at once, and asked a slow one again as soon as it was answered. By then the other had just started. So the two took turns through all four askings, and the best of four removed nothing.

The record does not hold the costs. A cold question is priced at up to twice another, and [a link's rate](../docs/link.md#the-rate) is believed only once it is tested, so the links were probably still priced as slow ones.

**Tried, and undone.** A question that was too slow, but fitted its rounds from the start of its job, got its remaining askings alone. That ended the false failure.
But its second reader showed that it was less strict. A coordinator that takes a fourth round trip before the job, and only beside other questions, failed 8 trials of 8 before and none after.

**Fix.** The first askings are as before. A question that fails them, but fits its rounds from the start of its job, is tried again in company.
It is asked when some others like it have half a round trip left, and as many more follow it. A queue then costs it that half, and a hidden round a whole one. The limit is the same, and so is the judge.
It must fit with one other, then with two, and so on up to the number that were slow beside it. So a round that only a crowd brings out is still found.

**Test.** `check.TestTrialsTellQueueingFromRounds` has six stand-ins for a coordinator. `TestTrialsFindARoundThatOnlyACrowdBringsOut` has 60 that hide a round at some moment, beside up to seven others, and 8 honest ones with queues.
The old check and the new find all 60. The old fails two of the honest ones, and the new none.
On real processes, the planted bugs of `three-rounds` are found, and so is a new one that takes its round trip before the job and only beside other questions. The first case was run again, and passed.

**Cost.** Nothing, unless a question fails its first askings. Two that queue add about 15 s. If all eight do, the time grows to a quarter of an hour.
A coordinator that hides a round before its job only at random gets more askings in which to be lucky.
