# Bug 2941: an outbox that nobody named replayed into another branch

**How it showed.** It is what [2263](2263-an-outbox-with-no-name.md) left. One shop's requests counted at two branches.

**Found by** a model that checked which limits have a witness. A coordinator's mark is one.

**Fix.** An outbox with no name takes one only from a branch that has its batches, or knows that it has lost them. A replaced disk learns that from its note or from a coordinator, with no person. Otherwise the shipper [waits for a flag](../../decisions/shipper/2700-a-shipper-that-waits-for-a-flag.md), `--sent-to`. The same rule was undone in 2263, when nothing could end such a wait.

| Option | Result |
| --- | --- |
| List a branch as behind if another's mark has its producer | Not built. The requests would have counted by then, and programs may use one producer's name at many branches. |
| Wait if the outbox has offered more than its first batch | An upgrade then needed a person if its first lines had never been sent (`deploy.TestAnOldShippersLinesWaitForItsUpgrade`). |
| The same, and the branch tells whose first batch it has | Chosen. |

**Cost.** The flag is needed if nothing remembers the outbox: on a new disk in a new fleet, or after `accept-loss`. The package names its outboxes, so they never need it.

**Tests.** `ship.TestAnOutboxWithNoNameWaitsUntilTheBranchIsKnownToBeItsOwn`, on the outboxes that the old builds wrote. In `TestAnOutboxKeepsItsCountsForItsOwnBranch` the new disk now knows of its loss.
