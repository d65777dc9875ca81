# Bug 396: a coordinator that was apart stored the changes that it refused

**How it showed.** One of two coordinators was restarted without `--etcd`, and gave 503 to an edit. The other confirmed a new branch. When the first got `--etcd` back, its roster replaced the confirmed one.
Both gave only 503, and `treetop accept-roster` kept the wrong roster. Such a coordinator also admitted a second machine with an invitation that had been used at the other.

**Found by** the tester of the fix of [bug 331](331-restarted-without-etcd.md), with real processes.

**Cause.** A ledger that was apart stored a change in its own folder, and only the confirmation was refused. A join has no confirmation.

**Fix.** While it is apart, `Ledger.commit` stores nothing but seats: no edit, roster file, revocation, invitation, join or write-off. A start finds out that it is apart before it reads the roster file.

**Tests.** `roster.TestALedgerThatIsApartStoresNoChange`, and `coordinator.TestACoordinatorThatIsStartedWithoutEtcdStillNeedsMostBranches` for the file at a start.

**Cost.** A revocation at such a coordinator is no longer in force there, and no branch can join at it. The same holds for one that is cut off from etcd. `treetop accept-roster --dead-coordinators` ends that.

**Tests that are gone.** Commit `02d567ec` took out `TestACoordinatorThatIsStartedWithoutEtcdStillNeedsMostBranches`. Commit `88096316` took out `TestALedgerThatIsApartStoresNoChange`.
