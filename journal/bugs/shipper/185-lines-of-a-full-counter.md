# Lines that a full counter kept out were missing from exact answers

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** Once a key's `bytes_saved` had reached 2^50, the shipper left its lines out. The answer by `requests` was `exact`, with that key 1,000 too low; only `partly_counted` showed it.
Lines whose sum reached 2^50 within one batch were left out with no sign in answers at all.

**The cause.** The batch was only marked as partly counted, like one from a log without cache statuses, or not at all.

**The fix.** The shipper sends such a batch with `Treetop-Lacks-Keys`, also in a replay. The store keeps the first and the last of them. A window that overlaps those has [unnamed traffic](../scheduling/060-flood-of-urls.md)
of an unknown amount, so the answer lists the branch as full and has no upper bounds. That also covers `(other)` itself reaching 2^50.
Such a batch leaves out every counter, whatever else its producer says. Otherwise tables would show the branch's own sums and ratios as whole.

**Test.** `TestLinesThatAFullCounterKeepsOutAreNotMissingFromAnExactAnswer` and `TestABatchThatLacksKeysHasCountedNoCounterInFull`.

**The cost.** A window between two such batches is incomplete too.
A web client cannot bring it about with the stock counters, short of downloading a petabyte: they count lines and bytes that were sent. It can if a counter of the fleet's own is taken from a header.

**Earlier builds.** The shipper of `368bc46` left such lines out with no mark, and that of `789d2df` marked them at most as partly counted. Two mends cover them.

- *While such a shipper runs.* The branch remembers the number of each shipper's batch that it refused for a full counter, and takes the batch that next comes under that number for one that lacks keys
  (`TestLinesThatAnOlderShipperLeftOutAreNotMissingFromAnExactAnswer`). It does not do so for other producers, which get the refusal and may mend a wrong value.
- *Once it is upgraded.* A key was left out only if an increment was more than its counter had room for, and room only shrinks. So the shipper asks the branch for its least room, makes each old batch again from the logs, and compares (`ship/audit.go`).
  If a counter is over half full it takes the loss for granted, also when the logs or the old outbox are gone. It then sends `Treetop-Lacked-Keys`, which marks every batch so far
  (`TestAnUpgradedShipperSaysIfAnEarlierBuildLeftKeysOut`, `TestAnOutboxThatReplacesAnotherSaysIfACounterIsNearlyFull`, `TestKeysThatEarlierBatchesLackedAreMissingFromNoExactWindow`).

An upgraded shipper reads its kept logs once more, for at most 200 ms of each poll, and answers are as before until it has found something. A branch with a counter of 2^49 or more loses its exact answers about the time before the upgrade, even if nothing was left out.

**A branch of an earlier build** ignores `Treetop-Lacks-Keys`, so the keys that a newer shipper left out were missing once both were upgraded. **Found by** filling a counter under each pair of builds.
Every outbox is now audited when it first meets a branch that tells its room, and again after it has met one that does not. It reports any key that it has left out until then, and a counter that is over half full (`TestABranchIsToldOfKeysThatWereLeftOutBeforeItsUpgrade`).
An outbox of `fb008bc` does not know what its branch was, so it reports them too, and the windows before are incomplete.

**Still open**, in `TestAHugeBatchThatAnEarlierBuildLeftOutIsAdmittedWithoutItsLog`. Every counter is under half full, one batch of an earlier build added over 2^49 to one key and was refused, and that batch's log or outbox is gone.
That takes over 512 lines of a terabyte each within one megabyte of log. The branch kept nothing of a refused batch, and the outbox has only the size and the sum of its bytes. Both are then as if those lines had been errors, which count nothing.
To doubt that would leave no branch exact that has deleted a log since before its upgrade.

**Tests that are gone.** Commit `540b1430` took out `TestABranchIsToldOfKeysThatWereLeftOutBeforeItsUpgrade`, `TestAHugeBatchThatAnEarlierBuildLeftOutIsAdmittedWithoutItsLog`, `TestAnOutboxThatReplacesAnotherSaysIfACounterIsNearlyFull` and `TestAnUpgradedShipperSaysIfAnEarlierBuildLeftKeysOut`. Commit `283ef633` took out `TestKeysThatEarlierBatchesLackedAreMissingFromNoExactWindow`. Commit `c572a8b7` took out `TestLinesThatAnOlderShipperLeftOutAreNotMissingFromAnExactAnswer`.
