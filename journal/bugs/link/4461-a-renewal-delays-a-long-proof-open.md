# Bug 4461: a renewal delays a long proof (open)

**How it showed.** A shop on 128 Kb/s returned from TCP to UDP during a question for the top 10,000, with a `wait` of 900 s. After 935 s the answer lacked it, as `over_budget`. With no renewal it is exact after 583 s.

**Found by** the model that fixed [bug 4455](4455-a-renewal-cuts-a-long-reply.md), in the same trial.

**Cause.** Not traced in full. The two connections divide the share by fixed parts, so in the model a reply takes a third longer. That alone does not explain 935 s.

**Fix.** None yet. Giving the old connection three quarters of the share, and not half, helped in the model but left the real trial's result as it was.

**Test.** `link.TestARenewalDoesNotDelayALongReply` is expected to fail. It shows the delay of one reply, and not the whole question's failure.

**Cost, and what is left.** The answer is incomplete, and says so. The next step is the question's `--explain`, round by round.
