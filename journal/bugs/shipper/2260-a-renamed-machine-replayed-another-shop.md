# Bug 2260: a renamed machine replayed another shop's counts

**How it showed.** Leeds got a new machine, and its old one joined as york, with its identity and data folder moved away as `join` advised. The shipper replayed its whole outbox into york. An exact answer gave 100 for 50 requests.

**Found by** a model testing the operator's tools.

**Cause.** The outbox did not know whose batches it held, so an empty branch of another name passed for a lost disk.

**Fix.** A branch tells a shipper its name. The outbox keeps the first that it hears, and the shipper stops under any other, with advice. It tells that branch why, so answers list it as `not_fed`. It asks at its start, at each check and before a replay. `join` now names the outbox and the logs too, since a new outbox would read those again.

The same name in another fleet is the same shop, and still gets the whole replay, with the keys as they were made.

To go on as a new producer after the last offered batch was considered, and not built. Nothing says which shop served the unsent batches and unread lines. And a machine that joined with the wrong invitation could no longer mend its own branch.

**Test.** `ship.TestAnOutboxKeepsItsCountsForItsOwnBranch`, `ship.TestAnOutboxRemembersItsBranchThroughATakeover` and `branch.TestABranchTellsAShipperItsNameAndFleet`.

**Cost.** One more call for each replay, and an optional field in the state, which the earlier release ignores. A shop that only changes its own name must begin a new outbox. An outbox has a name only once it has met a branch of this release, so one that is upgraded and renamed in one step is not stopped.
