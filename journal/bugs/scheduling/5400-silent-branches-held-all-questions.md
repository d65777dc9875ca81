# Bug 5400: one question that waited for silent branches held up all others

**Found by** a model testing rounds, within an hour of [4801](../../decisions/scheduling/4801-jobs-wait-for-the-cores-once.md). It was never released.

**How it showed.** 20 of 40 branches stopped answering, and an operator asked for their history with `wait=60s`. A familiar question about the healthy 20 then took 16.7 s, not 0.1, on idle cores.

**The cause.** Calls to silent branches counted as replies that the cores were about to read, and jobs waited while there were many of those.

**The fix.** A round's reads no longer count once all have left, it is overdue, and it has heard nothing for longer than the wait for a core explains.
And the limit binds only cores that have lately been full ([5401](../../decisions/scheduling/5401-a-limit-only-for-full-cores.md)).

**The test.** `TestCallsToSilentBranchesHoldUpNoOtherQuestion`, on idle and on full cores. Without the fix its question takes 50 s. The finder's case now takes under 0.1 s.

**The cost.** See 5401.
