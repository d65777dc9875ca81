# Bug 1656: a new outbox doubled the errors

**How it showed.** `new-outbox-doubles-errors`: a fleet that counts `errors_4xx` with its own producer got an exact 40 for 30, once the outbox was lost or went back.

**Found by** a model testing the operator's tools.

**Cause.** Only the outbox knew which counters the shipper leaves to another (1043), and a takeover dropped that.

**Fix.** Each bookmark names them, so the branch and its backups tell the next outbox. A takeover keeps them. Naming one in `--counters` ends that for good.

**Test.** `ship.TestANewOutboxLeavesOutTheCountersThatTheLastOneDid`.

**Cost, and what is left.** A new outbox counts them if its branch has no batch of lines from after the upgrade.
