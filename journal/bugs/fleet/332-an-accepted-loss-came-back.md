# Bug 332: an accepted loss came back from an old copy of a mark

**How it showed.** A mark grew past 2 KiB, its branch restarted five times, and a loss was accepted. After a restart of the coordinator, or within 70 s with etcd, the branch was behind again. A mark that shrank did the same.

**Found by** random faults and operator's commands on real processes.

**Cause.** A mark was written only to the record in which it now belonged. The copy in the other stood still, with an epoch that the mark had since forgotten. No acceptance named that epoch, so the copy bound again at each load.

**Fix.** Each write of a mark that has moved also merges its generation, forgiven epochs and epochs into the other record (`roster/moved.go`). The copy is thus forgiven when the mark is.
Deleting the copy was not chosen: etcd changes one record at a time, and another coordinator may be writing to either.

Copies that earlier builds left are dropped from `fleet.db` at the start if the other record was written in a later second. That file has one writer, which had merged them, so nothing binding is lost.
In etcd such a copy may be all that is left of what another coordinator saw, so it is merged, and follows the mark from then on.

**Tests.** `roster/marks_test.go`.

**Cost.** A mark that has moved is written to two records. An old copy in etcd, or one that an earlier build has already merged into the live record, cannot be told from a twin's mark. It may call for one more `accept-loss`, which then lasts.
An earlier build merged it in whenever the mark moved back, as it often does at an acceptance. The copy's batches are then mixed with those that bind, so none can safely be dropped.
