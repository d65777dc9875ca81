# Bug 1269: a spool has moments with no witness

**How it showed.** A byte of a line changes before any keeper has seen it, and the line counts under another key. Or Varnish starts and ends within 20 s beside no logger, and its requests are lost. Neither is a gap.

**Found by** a model reproducing the known issues.

**Cause.** Lines get their checksums from the keeper, and runs are counted by the logger.

**Fix.** In part. The keeper now counts Varnish's starts too, in the folder that the logger names in an attribute of the spool. A run that begins and ends with no logger is a loss. With a real Varnish that was a gap, and a logger that started just after Varnish was none.

A changed line has no fix. Two earlier attempts were undone.

| Tried | Result |
| --- | --- |
| Varnish's logger notes the checksum of each append, before its write or after it. | A changed byte was a break. But the header then vouches for lines that are not synced. With the file cut back as by a power cut, the reader failed, and so did both tests of a cut append. It needs a sync at each append, or sums that a boot takes back. It does nothing for nginx and Squid. |
| A logger that stops always notes that Varnish may run unseen. | A logger that was stopped while Varnish was down, and started just after it, gave a false gap with all 100 requests counted. |

Two more were not built. The three caches' log formats could give each field twice, at twice the room. Varnish's unit could count its starts ([841](../../decisions/shipper/841-a-short-run-of-varnish.md)).

**Test.** `spool.TestAChangeToALineThatNoKeeperHasSeenIsABreak`, which is expected to fail. `TestARunOfVarnishThatNobodySawLeavesNoTrace` asserts the miss of a run beside neither logger nor keeper. `varnish.TestAKeeperRecordsOnlyTheRunsThatNoLoggerMet` has what is fixed.

**Cost, and what is left.** A running shipper reads each line within a second, and a running keeper within ten.

**Squid's part** is a limit: its lines can carry no checksum, so one that changes before anybody has read it is the twin of another request. The marked test gave way to `spool.TestALineOfSquidsThatChangesUnreadIsTheTwinOfAnother`.

**Fixed for Varnish.** Its logger ends each line with a CRC, and its unit [notes each start](../../decisions/shipper/2661-varnish-notes-its-starts.md).
The tests are `accesslog.TestAnyChangedByteOfVarnishsLineMakesItUnreadable` and `deploy.TestARunOfVarnishsUnitIsLoggedOrAGap`.
