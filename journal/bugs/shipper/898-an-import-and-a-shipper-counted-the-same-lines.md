# Bug 898: an import and a shipper counted the same lines

**How it showed.** `import-again-doubles`, `replay-after-import-doubles`, `import-rerun-after-shipper` and `import-beside-new-shipper` gave exact counts that were up to twice the truth.

**Found by** a model testing logs.

**Cause.** Each program checked the other once, from outside the branch. A replay, an owed import and a race passed no check.

**Fix.** Each shipper's batch says up to when it has left imported lines out. The store refuses any batch, of either program, with which both would have counted a second beyond that. So that a race or a replay costs no lines, no import begins while the branch waits for a shipper's first run or replay. An import also stops at a query while the fleet's rules are unknown.

**Test.** `e2e.TestNoOrderOfAnImportAndAShipperCountsALineTwice`.

**Cost, and what is left.** A new shipper makes two more calls at its start. Each batch of a log scans the list of imported files.
