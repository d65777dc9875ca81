# Bug 1251: an old worker wrote to a deleted spool unwatched

**How it showed.** A spool was deleted and made again, nginx was reloaded, and the shipper restarted. A download that began before all that then ended, and its window was exact without it.

**Found by** a model reproducing the known issues.

**Cause.** Only an inotify watch told of writes to the deleted file. That ends with the shipper, and one that was stopped at the deletion never had it.

**Fix.** The header notes the earlier file until no worker can have it open. Meanwhile a reader with no watch is stalled, and reports all time as a gap. The reader or the keeper looks through nginx's workers. Where their files are hidden, each that is shutting down may have it. The package's keeper for nginx may now see other users' processes, and its shipper still may not.

**Test.** `spool.TestAnOldWorkerIsABreakForAReaderThatCannotWatchItsFile`.

**Cost, and what is left.** Nothing is looked at unless the spool was replaced. If both the shipper and the keeper are in another PID namespace than nginx, they see no worker.
