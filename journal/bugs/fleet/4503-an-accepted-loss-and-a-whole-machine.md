# Bug 4503: an accepted loss is forgotten when a coordinator's whole machine goes back

**Found by** a model fixing [4500](4500-a-restore-forgot-an-accepted-loss.md).

**How it shows.** A loss is accepted, and its shop goes off. The coordinator's folder and note both go back, or its folder and etcd. Until the shop connects, incomplete answers take its bounds from the lost disk, and lack `written_off`.

**Cause.** An acceptance makes no stamp, so no other branch knows of it.

**Fix.** The other branches keep the written-off periods of the newest acceptances among their receipts, and `accept-loss` waits up to 3 s for that. A coordinator whose mark lacks one takes it back, and voids that shop's reports. No person is needed.

| Rejected | Why |
| --- | --- |
| Stamp each acceptance | Every such restore would need `accept-roster`, and `written_off` would still lack the shop. |
| Drop the saved reports after any restore | A plain move would cost every absent shop its bounds, and a reverted machine is not known to be a copy. |
| Put the whole acceptance in the receipt | It would forgive the old mark's batches, so a second loss of the disk could pass unseen. |

**Test.** `TestAnAcceptedLossOutlastsTheCoordinatorsFolderAndNote`.

**Cost.** Each acceptance sends every branch one receipt, of about 45 bytes for each shop in it. There are up to 8, with 12 shops each.

**What is left.** An acceptance that no connected branch has kept, as in a fleet of one shop, or one with 12 later ones in its receipt. Nothing that can be reached then differs from a run without it.
