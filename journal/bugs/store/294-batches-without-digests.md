# Bug 294: batches from before an upgrade are compared by number only

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** A disk had taken batches under `368bc46`. It went missing, the loss was accepted, and new batches took the same numbers. When the disk came back it was counted as whole, without them.

**Found by** the tester of the operator's tools, with a fuzzer of its own.

**Cause.** That build made no digests. If a claim began at a batch for which the disk had none, the disk passed by its numbers.

**Fix.** Such a claim now fails. The disk took those batches before its upgrade and the other history after, so they are not known to be the same.

A claim also passed if the sum at which it began had left the trail in a long replay. The store now keeps that sum, as it does for [later counters](106-a-replay-with-other-misses.md), and a claim that cannot be compared fails.

**Still open.** Lost batches that have no digest themselves are compared by number. Nothing that is left says what they held, so a faithful replay and another look the same.
To fail both would make every replay to an upgraded branch need a person.

**Test.** `store/lineage_upgrade_test.go`, in which `TestOtherBatchesDoNotPayForThoseFromBeforeAnUpgrade` is the open case.

**Cost.** An upgraded disk or its backup needs `accept-loss` if it is put back after its old batches were replayed to another disk.
So does a replay that gets over 16,384 batches past the lost disk's upgrade before it meets a coordinator, or fewer with over three producers. `state` gains an optional field.
So does a branch that takes batches after its upgrade, goes back to `368bc46` from an earlier backup, gets their replay there, and is upgraded again. The replayed batches have no digest to compare.

**Tests that are gone.** Commit `d4c93f35` took out `TestOtherBatchesDoNotPayForThoseFromBeforeAnUpgrade`.
