# Bug 1756: a rollback forgot the coordinators' addresses

**How it showed.** A shop that knew its coordinator only from `treetop settings` never rejoined after the manual's steps back to `4b159d91`.

**Found by** a model testing the operator's tools.

**Cause.** That release's backup has neither the settings nor the list of feeds.

**Fix.** The steps copy both files from the newer folder.

**Test.** `enrol.TestAFleetGoesBackAndIsUpgradedAgain` takes that step. It does not move a coordinator, so only the tester's run shows the fault.
