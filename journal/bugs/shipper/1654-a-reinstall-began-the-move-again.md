# Bug 1654: a reinstall began the move again

**How it showed.** After the package was removed and installed again, `treetop spool setup varnish` counted 200 requests for 100 (`reinstall-moves-varnish-again`), or always failed (`reinstall-strands-varnish`). At nginx it deleted unread lines (`reinstall-deletes-unread-spool`).

**Found by** a model testing the package's connectors.

**Cause.** The removal took the file by which the package knew of a spool, so it set the shipper to follow the log. The command then took the first move's renamed log for an unfinished move.

**Fix.** The package also goes by the shipper's outbox and settings. And a renamed log beside a spool that has been read is of a finished move, so it is put aside as `LOG.before-spool.earlier`.

**Test.** `deploy.TestAReinstallLeavesAShipperOnItsSpool` and `TestASecondMoveCountsNothingOfTheFirstSpoolAgain`.
