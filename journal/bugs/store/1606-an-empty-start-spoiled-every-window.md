# Bug 1606: one start on an empty disk spoiled every window

**How it showed.** A branch started on an empty or unmounted disk, and its shipper replayed. After a restore, or with the disk back, its totals were exact, but every earlier window was incomplete for good.

**Found by** the model that fixed [bug 1602](../shipper/1602-an-empty-folder-stopped-a-replay.md), in that case's output.

**Cause.** The two folders share no batch, and the empty one's replays could be from any time. So the loss had no beginning.

**Fix.** If the note has listed everything since it was beside the restored folder, a lost batch came after its producer's last one there. That does not apply to a backup from before a loss was found late.

**Test.** `TestAStartOnAnEmptyDiskSpoilsNoWindowBeforeTheBackup`. `TestNoRowOfStartsForgetsAFlaw` now also sends batches between its starts.

**What is left.** If the empty folder took replays, a lost producer that the backup does not know still costs every window.
