# Bug 981: an upgrade stopped a shipper, or misread what a rollback had left

**How it showed.** In `upgrade-stops-pattern-shipper`, the shipper failed at each start. After a rollback, the next upgrade doubled lines in `second-upgrade-doubles`, and read a spool that nobody wrote in `second-upgrade-reads-dead-spool`.

**Found by** a model testing the operator's tools.

**Cause.** The package named a format beside the pattern, and took a spool's file for a spool in use. The shipper deleted a newer `ledger.db` unread.

**Fix.** The package looks for a pattern, and goes only by the spool's entry in `tmpfiles.d`. An outbox notes which `ledger.db` it converted, and refuses any other by name.

**Test.** `TestAnUpgradeLeavesEachShipperOnItsLog`, which had taken the file for a spool too, and `ship.TestAnOldOutboxBesideANewOneIsDeletedOnlyIfItWasConverted`.

**Cost, and what is left.** A person must say which of the two outboxes ran last, since either may have lines that were never sent.
