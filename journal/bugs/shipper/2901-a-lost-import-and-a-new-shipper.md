# Bug 2901: a lost import and a new shipper both counted some lines

**How it showed.** An exact total had lines twice, after the rerun of a lost import. There were two ways.

- The disk was lost while a shipper's first run had passed over only the oldest imported file. The empty branch named no files, so it read the others whole, and still said that it had left the import out.
- A later run of the import had added only lines that were no newer than the first run's last. The disk went back to between the two, and a new shipper read those lines.

**Found by** a model testing disks ([check 2904](../../checks/2904-disks-outboxes-and-imports.md)).

**Cause.** A shipper said what it had left out by the import's last second alone. That does not say which of its bytes it knew.

**Fix.** It also remembers the sum of the imported files' offsets, which only a loss makes less. If the branch later has less, it claims no skip. If the branch comes to have more, the two are rivals as for any later second: the import is refused, or the shipper's batch is a gap.

To keep the whole list of files in the outbox would spare the person an `accept-loss` in the first case. It can have 4,096 entries, and the state is written twice at each commit, so that was not built.

**Tests.** `ship.TestAFirstRunThatOutlastsTheImportClaimsNoSkip` and `e2e.TestAShipperAndALostRunOfAnImportShareNoLateLine`.
