# Bug 1368: a lost join that revoked nothing had no receipt

**How it showed.** After a join that the store lost and `accept-roster` wrote off, the replaced machine's lower bound stayed.

**Found by** a model testing headquarters.

**Cause.** A receipt brought back the revocation that a join made, but not the join. An identity from `pki issue` is revoked only if the coordinator knows its serial number, which it forgets at a restart before the name's first join.

**Fix.** A first join under a name that has been heard leaves its time in a receipt. A store that has no join of that name takes the time back, which shuts out the earlier identities and voids their reports.
We did not give every join a receipt: for 2,400 joins that is about 100 KB at each branch, and the others replace nothing or revoke it.

**Test.** `TestALostJoinThatRevokedNothingStillVoidsReports`.

**Cost.** Each such join sends every branch one more receipt, of 0.7 to 3.5 KB.
