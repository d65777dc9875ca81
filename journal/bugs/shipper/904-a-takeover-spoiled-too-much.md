# Bug 904: a takeover spoiled too much

**How it showed.** `dead-machine-spoils-all-windows`: no window of a backup was exact. `lost-outbox-after-move`: the branch stayed `not_fed` for good.

**Found by** a model testing logs.

**Cause.** A takeover's gap had no start. A new outbox of another path reports as a new sender, and the branch went on waiting for the old.

**Fix.** The gap starts a minute before the newest line that the branch has of that name, or before its newest placed count if that is earlier. A sender that first catches up replaces those that were silent before it began.

**Test.** `ship.TestALostOutboxSpoilsNoTimeThatTheBranchHas` and `branch.TestANewSenderReplacesOnlyOneThatStoppedBeforeIt`.

**Cost, and what is left.** The new sender is refused until the old one has been silent for a minute.
