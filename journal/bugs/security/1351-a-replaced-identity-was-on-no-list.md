# Bug 1351: the reports of a replaced identity that was on no list still held

**How it showed.** After a join, the machine that it replaced still gave lower bounds. That took an identity from `pki issue` and a restart of the coordinator (`restart-spares-replaced-reports`), or a first join that was written off (`unrecorded-join-still-answers`).
After the second, a mere invitation shut out the true machine (`invite-revokes-live-machine`).

**Found by** a model testing the operator's tools.

**Cause.** Only a revocation voided reports, and that needs a serial number, which was in memory or nowhere. A certificate was taken for a lost later join whenever the name's invitation was unused.

**Fix.** Under a name that has joined, a report holds only if its sender is the join on record, or was admitted beside it later. Such an identity is recorded, and the next join revokes it. A lost join must be later than the one on record.

**Test.** `TestAJoinVoidsTheReportsOfEveryEarlierIdentity` and `fleet.TestAnInvitationDoesNotMakeAnEarlierJoinPassForALaterOne`.

**Cost.** A question looks each report's sender up in a map, as before. That map now has an entry for each joined branch. `BenchmarkJudgeWithLateBranches`, whose map is empty, took 230 ms before and 238 ms after, in one run each on a busy machine.
