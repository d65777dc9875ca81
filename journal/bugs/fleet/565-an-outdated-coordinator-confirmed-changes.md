# Bug 565: an outdated coordinator confirmed changes that its recovery undid

**How it shows.** A lone coordinator gets an old `fleet.db` that lacks only a revocation. Questions get 503, with the advice to put back the newest one. Meanwhile branch n is added, and that gets 200.
The newest `fleet.db` is put back, and exact answers leave n out for good. Joins, withdrawn invitations and revocations were lost in the same way. A `PUT` of the old roster got 200 as no change, though the fleet had a newer one.

**Found by** a tester with real processes, who followed the operator's guide.

**Cause.** An edit was refused only if some stamp named a roster that the ledger lacked, and nothing else was refused at all. An outdated ledger leaves no stamp, so no branch could show those changes later.

**Fix.** An outdated coordinator takes no roster but the one that it lacks, makes no invitation, and tells a join to try again.
A revocation is urgent, so it is still stored and in force at once. Without etcd the reply is 503, and says to send it again after the recovery. One that a stamp names gets 200, since the newer state has it too.
With etcd it gets 200, since etcd keeps it whatever `fleet.db` is put back.
A coordinator that waits for witnesses may yet prove to be outdated. So joins and invitations then wait too, and so does the reply to a revocation that no branch has witnessed.

**Tests.** `e2e.TestAnOutdatedCoordinatorConfirmsNothingThatItsNewestFleetDBWouldUndo`, `TestAnOutdatedCoordinatorDoesNotConfirmItsOldRoster` and `TestARevocationOnAnOldDiskIsNotConfirmedBeforeTheWitnessesHaveCome`.
A second tester found that invitations did not wait, which `TestAnInvitationOnAnOldDiskIsNotMadeBeforeTheWitnessesHaveCome` shows.
With real processes the edit is now refused, over HTTP and by SIGHUP.

**Cost.** Nobody can be invited or join while the coordinator is outdated. Storing the roster that it lacks takes 2 s longer. Those waits for witnesses take up to 25 s.
A third tester found that `invite`, `revoke` and `roster` gave up after 15 s of that. They now wait a minute, also for a server that hangs: `TestChangesOutlastAWaitForWitnesses` in `cmd/treetop`.
An edit of the roster file that a start finds while the coordinator is outdated is only logged, and needs SIGHUP after the recovery.
