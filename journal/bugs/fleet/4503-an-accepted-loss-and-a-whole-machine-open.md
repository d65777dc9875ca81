# Bug 4503: an accepted loss is forgotten when a coordinator's whole machine goes back

**Found by** a model fixing [4500](4500-a-restore-forgot-an-accepted-loss.md).

**How it shows.** A loss is accepted, and its shop goes off. The coordinator's folder and note both go back, or its folder and etcd. Until the shop connects, incomplete answers take its bounds from the lost disk, and lack `written_off`.

**Cause.** An acceptance makes no stamp, so no other branch knows of it.

**To try.** Stamp each acceptance, and have `accept-roster` void the saved reports of absent branches when it writes a change off.

**Test.** `TestAnAcceptedLossOutlastsTheCoordinatorsFolderAndNote`, which is expected to fail.
