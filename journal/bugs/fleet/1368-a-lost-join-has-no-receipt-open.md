# Bug 1368: a lost join that revoked nothing has no receipt (open)

**How it showed.** After 2 of 6 joins that the store lost and `accept-roster` wrote off, the replaced machine's lower bound stayed. Since receipts go under steady questions, three random runs on real processes have given 0 of 20. A test still shows one form.

**Found by** a model testing headquarters.

**Cause.** A receipt brings back the revocation that a join made, but not the join. An identity from `pki issue` is revoked only if the coordinator knows its serial number, which it forgets at a restart before the name's first join.

**Why it is open.** A receipt could carry the time of each join. That changes its format and size, and was not tried.

**Test.** `TestALostJoinThatRevokedNothingStillVoidsReports`, marked as expected to fail. `TestReceiptsVoidTheReportsOfAMachineThatALostJoinReplaced` leaves out the restart, and passes.
