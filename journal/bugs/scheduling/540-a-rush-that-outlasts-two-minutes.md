# Bug 540 (open): a rush of more than two minutes' work is refused for as long

**How it showed.** With no fault, five branches on slow links, 40 steady askers and rushes of 150, six questions got 429 for over 120 s, though they were asked again as `Retry-After` says. No answer was wrong.

**Found by** the outside check, with its rule `not-starved`. In four more runs of that seed the longest refusal was 100 to 125 s, and in three runs of other seeds 39 to 84 s.

**Cause.** The [claims](071-refused-for-minutes.md) work: refused questions are admitted roughly in order of age. But a claim waits for all the work ahead of it, and one link of 128 Kb/s is in most questions.
About half of a rush is new questions, of which one with k = 1,000 is reckoned at 5 s of that link. One with k = 10,000 held it for a minute.

Some of the wait is for later questions. A small one leaves room for a claim only in its own place in the queue, which is near the head. So it is admitted while the claim, which would stand at the end, is not.
In the six long waits that were traced, that was 1 to 51 s of work. Light questions, which are meant to pass, were 7 to 20 s more.

**What was tried.** Once a claim was 20 s old, and its asker had no job, later ordinary questions had to leave room for it behind the whole queue.

| The longest refusal | Before | After |
| --- | --- | --- |
| real processes, that seed | 100 to 125 s, in 4 runs | 88 to 101 s, in 3 |
| a simulation of that load, with the slowest link at 256 Kb/s: the mean of 6 runs | 121 s | 104 s |
| 8 large questions beside 20 steady askers, simulated | 121 s | 132 s |
| 12 such | 212 s | 204 s |

That simulation still had about two questions in each run that were refused for over two minutes. It gave 3% fewer answers, and the 90th percentile of the refusals rose from 46 to 56 s. So the change was not kept.
Also tried, at 128 Kb/s: light questions lost their priority while a claim was 45 s old. The longest refusal grew from 191 to 218 s, and the slowest light questions took 147 s instead of 34.

**What has changed since.** The oldest claim of all now goes to the head of the queue, so that later questions no longer pass it ([journal 490](../../decisions/scheduling/490-order-and-drain.md)). What is left is the work itself.

**Why no order is enough.** In the test, twenty askers each put a question for which a branch sends 86 KB, at a share of 8 KB a second. That is 215 s of the link.
If all were admitted within two minutes, some could not end 70 s later, and would list healthy branches as `late`. So refusals give way, as they lose nothing. A question with a long enough `wait` is queued instead.

Questions have since become cheaper, and twenty fit. The cause is unchanged, so the test now has forty.

**Sharing the work.** We let equal `cold` questions share a job, as others do. The marked test then had no refusal. But 40 questions with different filters were still refused for 244 s, so that would only have hidden the bug, and was not kept. They take 1.16 MB of a link whose share is 8 KB a second, which is 145 s at best. It carried 4.6 KB a second, so there is speed to gain, but 60 such questions could not fit.

**Test.** `sim.TestNoQuestionOfALargeRushIsRefusedForMinutes`, marked as expected to fail. `sim.TestARushIsRefusedNoLongerThanItsWorkTakes` holds what is true: each gets an exact answer in its turn.

With short jobs starting by their links' credit ([3460](../../decisions/scheduling/3460-overlapping-rounds.md)), the marked test's longest refusal is 239 s. The bytes are still the limit.
