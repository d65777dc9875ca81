# Bug 198: no answer without etcd and half of the branches

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it shows.** etcd is down, and half of the branches or more are away. A running coordinator gives 503, where promise P55 says that it fails no question, and the README that it gives bounds.
A branch that has come back behind during the outage counts as away, since it may have lost a stamp, unless the answer lists the whole roster as behind. It also gives 503 after 7 days without etcd.
From four branches on it does so, too, unless half of them, rounded down, have run since etcd was last read, which is at each question and once a minute. The others may have old disks ([bug 196](196-witnesses-that-deny.md)).

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** It is the price of fixing bugs [17](017-cut-off-from-etcd.md) and [195](195-no-longer-alone.md).

**Why it stays.** Take two runs. In one, etcd and those branches are down. In the other they are only out of this coordinator's reach, and another has confirmed a revocation with them.
It sees the same in both. An answer would count a revoked branch in the second, and a refusal breaks P55 in the first. The promise that protects the answer is the one kept.

**What was mended.** At first a fleet of one was not even told that its branch was behind, and the scenario `accepted-disk-returns-unheard` never ended.
Branches with old disks now vote for an answer that lists the whole roster as behind (`TestWithoutEtcdAnAnswerStillSaysThatTheOnlyBranchIsBehind`).
For a while they voted for any answer whose branches were all missing. Its bounds could then rest on the reports of a revoked branch that had hung up (`TestAWitnessWithAnOldDiskDoesNotVouchForTheReportsOfARevokedBranch`).
The price is one more way into [bug 196](196-witnesses-that-deny.md): if every branch is behind at once, the answer can go by the old roster, and use old reports.

**Test.** `coordinator.TestTheOnlyCoordinatorAnswersWithoutEtcdAndWithoutItsBranches`, marked as expected to fail.

**Meanwhile.** Mend etcd. The only coordinator needs none, and can be restarted without `--etcd`.

**Tests that are gone.** Commit `02d567ec` took out all that this entry names.
