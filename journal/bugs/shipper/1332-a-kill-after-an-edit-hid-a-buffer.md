# Bug 1332: a kill after an edit hid a buffer

**How it showed.** `kill-after-buffer-edited-out`: `buffer=` was taken from a followed log's settings with no reload, and nginx's workers were killed. The answer was an exact 10 for 310 requests.

**Found by** a model testing the mends of logs.

**Cause.** Kills (1262) went by the settings' file, and delays (1272) by the workers. The second also forgot the buffer at the shipper's restart, and for a killed worker's successor.

**Fix.** One record serves both: a buffer counts until all its workers have ended with no kill. The outbox keeps it. A follower that the package sets up now sees nginx's processes, as those of the other caches do.

**Test.** `setup.TestAKilledWorkerIsFoundThoughItsBufferWasEditedOut`, `TestOnlyAReloadEndsABuffer` and `TestABufferLastsAsLongAsItsWorkers`.

**Cost, and what is left.** nginx's follower can list other users' processes. A spool's shipper still cannot (`deploy.TestASpoolsShipperSeesNoProcesses`). That follower can now read other processes' command lines. With the workers out of sight nothing shows a reload. A kill is then a gap until the shipper restarts, and the delay is that of the files (1257).
