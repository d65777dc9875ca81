# Bug 2486: the outbox to move away was only a link

**How it showed.** The refusal of [2260](2260-a-renamed-machine-replayed-another-shop.md) named `/var/lib/treetop-ship/nginx`. After that was moved away, the shipper refused with the same words (`rename-advice`).

**Found by** a model testing access logs and imports.

**Cause.** Under `DynamicUser` that path is a link into `/var/lib/private`, which systemd makes again.

**Fix.** The refusal and the manual name the real folder.

**Test.** `ship.TestTheOutboxToMoveAwayIsNamedByItsRealPath`.
