# Bug 1269: a spool has moments with no witness (open)

**How it showed.** A byte of a line changes before any keeper has seen it, and the line counts under another key. Or Varnish starts and ends within 20 s beside no logger, and its requests are lost. Neither is a gap.

**Found by** a model reproducing the known issues.

**Cause.** Lines get their checksums from the keeper, and runs are counted by the logger.

**Fix.** None, though one is possible. The three caches' log formats have no checksum, but could give each field twice, at twice the room. Varnish's unit could count its starts ([841](../../decisions/shipper/841-a-short-run-of-varnish.md)). Neither was built.

**Test.** `spool.TestAChangeToALineThatNoKeeperHasSeenIsABreak`, which is expected to fail. `TestARunOfVarnishThatNobodySawLeavesNoTrace` asserts the other miss.

**Cost, and what is left.** A running shipper reads each line within a second, and a running keeper within ten.
