# Bug 1602: a start on an empty folder stopped a shipper's replay

**How it showed.** A shop's shipper had once got a new outbox. Its branch lost its folder, started on the empty disk, and was then restored. It owed two producers for ever, and after `accept-loss` had 532 of 591 requests (`empty-start-stops-replay`).

**Found by** a model testing the operator's tools.

**Cause.** The empty folder lacked the first outbox's batches, so the shipper took over under a new name. The restore made it do so again, and drop the batches of the backup's last second.

**Fix.** The branch tells a shipper which of its namesakes' batches it knows to be lost. The shipper takes those for present, keeps its name, and replays.

**Test.** `ship.TestAStartOnAnEmptyFolderStopsNoReplay`.

**Cost, and what is left.** If no backup follows, the earlier outbox's batches are written off, even if this one had read their lines too. A branch that does not know of its loss still causes a takeover, whose gap admits it.
