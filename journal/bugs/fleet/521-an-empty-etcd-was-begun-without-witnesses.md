# Bug 521: an empty etcd was begun without a wait for witnesses

**How it shows.** Branch b is added while a is down. The coordinator is stopped, and one with an empty folder begins an empty etcd with the old roster file. a dials at once, and b 8 s later.
For about 10 s the answers are exact over a alone. Without `--etcd` the same start gives 503 from the first answer. Earlier builds do the same.

**Found by** the tester of the fix of [bug 516](516-an-earlier-write-off-covered-a-revocation.md), with real processes, from one answer in another tester's random run.

**Cause.** The wait of [bug 100](100-a-change-without-a-witness.md) was only for a coordinator without etcd. An etcd that has just been begun knows no more than the folder and the file that began it.

**The first fix** had a coordinator wait 25 s if it found etcd empty, or found a roster of version 1. That left two cases, in which several coordinators start together.
One did not wait if another had just begun etcd from an old backup with an edited roster. And with a certificate under an hour old, it did not wait if another had begun etcd or held a seat:
a new fleet's coordinators see each other's stamps and marks, which look like those of an earlier fleet.

**Fix.** etcd has the record `begun` (`roster/begun.go`). A coordinator whose folder may be old writes it before the first roster, so whoever finds that roster finds the record too.
While it stands, every such coordinator waits for witnesses. One that has had branches for 25 s, and is not outdated, ends it. No date is compared.

The record also names the branches that came without a stamp. What such a branch shows to another coordinator is no sign of an earlier fleet, so a new fleet is still ready at once.
A note that is lost in a kill costs a wait, and no answer. `began_etcd` in `fleet.db` is gone.

**Tests.** `e2e.TestACoordinatorThatBeginsAnEmptyEtcdWaitsForWitnesses`, `TestACoordinatorWaitsForWitnessesAfterAnotherHasBegunEtcdFromABackup` and `TestANewFleetOfTwoCoordinatorsAwaitsNoWitness`,
and `roster.TestEveryLedgerKnowsThatEtcdWasJustBegunUntilOneHasHeardTheWitnesses`. With real processes, two coordinators that started together both gave an exact answer without b before the fix, and both give 503 now.

**Cost.** Those starts take 25 s. Earlier builds ignore the record, and do not write it. The limits of bug 100 hold here too.
Bugs [545](545-a-recent-folder-on-an-empty-etcd.md) and [546](546-an-old-etcd-was-believed.md) were found beside this one.

**Tests that are gone.** Commit `88096316` took out `TestEveryLedgerKnowsThatEtcdWasJustBegunUntilOneHasHeardTheWitnesses`.
