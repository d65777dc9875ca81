# Bug 2263: an outbox with no name yet replays into another branch

**How it shows.** As [2260](2260-a-renamed-machine-replayed-another-shop.md), if the outbox has only ever met a branch of an earlier release.

**Found by** the model that mended 2260.

**Cause.** No earlier release told a shipper its branch's name, so nothing in such an outbox tells another branch from a lost disk.

**What was tried.** The fix of 2260 covers every outbox that has met its upgraded branch once.
Then a nameless outbox with acknowledged batches was made to wait until the branch has one of them, or knows that it has lost one. That was undone.
An upgrade on a new disk then replays nothing if no note or mark remembers the producer, as in a new fleet, and no command could release the batches. `TestAnOutboxKeepsItsCountsForItsOwnBranch` failed on just that history, whose bytes differ from this bug's only in the name.

**Fix.** The package's upgrade, and `treetop join` before it does anything else, leave the name of the machine's present identity in each packaged outbox's folder. The shipper takes it at its next start, if its outbox has lines and no name, and it sends to that branch's address.
It is a file of its own because the old shipper may be running, and because it then serves all five versions of the outbox. The state's version stays 5.

**Test.** `ship.TestAnOldOutboxThatWasNamedKeepsItsCountsFromAnotherBranch`, on the outboxes that the old builds wrote, in place of the test that was expected to fail. `ship.TestAnOutboxTakesNoNameThatIsNotItsOwn`, `TestAJoinUnderAnotherNameFirstNamesTheOutboxes` and `deploy.TestAnUpgradeNamesTheOutboxesBeforeItRestartsTheirShippers`.

**What is left.** An outbox of `4b159d91` or earlier whose machine lost its identity before the upgrade, or that the package does not keep, and that meets a branch of another name before its own. No earlier build stored the name, so that is the history of an upgrade on a new disk, which `TestAnOutboxKeepsItsCountsForItsOwnBranch` has. A coordinator's marks do know which branch had the producer. To ask them was not built. [Bug 2941](2941-an-outbox-that-nobody-named.md) mends it.
