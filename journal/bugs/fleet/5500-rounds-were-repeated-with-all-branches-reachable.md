# Bug 5500: Rounds were repeated with all branches reachable

**Found by** a model testing elections.

**How it showed.** Three coordinators were 160 ms from etcd, and twelve shops stayed connected. Over ten restarts of a standby, 14 of 224 exact answers had four rounds. P29 promises three.
An administrator's change behind a slow read also had questions asked twice.

**Cause.** Rounds [went ahead of a slow read](../../decisions/fleet/4800-rounds-ahead-of-the-read.md), and were repeated if it brought a change or a broken mark. The coordinator tried to foresee that from its own hellos and the others' beats.
But a hello at any coordinator can break a mark, and a change can be made at any time.

**Fix.** Rounds go ahead only if a branch that the question needs is away, since no number of rounds is then promised. The test of hellos and the time of the last read are deleted.
The beats still carry their number of changes, since a change may remove the one branch that is away.

Closures had the same flaw. The branches to leave out were chosen before the read, and compared only after the rounds. They are now also compared when the read ends, before rounds that have waited for it begin.

**Test.** `TestWithAllBranchesReachableASlowReadRepeatsNoRounds` asks each kind of question behind eight kinds of change. Six of them repeated rounds before the fix.

**Cost.** With all branches reachable, an election of 1 to 2 s again comes before the rounds, not beside them. While etcd is well, a question only looks once more at the closures. Neither was timed.
