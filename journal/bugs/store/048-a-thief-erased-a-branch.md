# Bug 48: a thief of the coordinators' identity could erase a branch, or shut it out

**How it showed.** The thief told a branch that it was next year, and it forgot its keys. Or they named a year or a generation that no real coordinator believes, and the branch repeated it ever after.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** A branch followed any correction of the time, and took any generation.

**Fix.** A correction ages no keys unless the wall clock bears it out ([bug 10](010-a-bad-time-server.md)). The branch follows none beyond the year 9000, nor one into the past on a coordinator's word alone. It refuses a generation, or a forgiveness, that coordinators would refuse from it.

The thief can still make the branch refuse windows over the time of the theft.

**Test.** `test/e2e/security_coordinator_identity_test.go`, and `store.TestNoWrongTimeAgesKeys`.

**Cost.** If a branch's first agreement was on a time in the future, its wall clock must be put right before it follows a correction back.
