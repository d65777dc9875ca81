# Bug 2940: the old maps had no watcher, and `requests` no mark

**How it showed.** Between the upgrade and `treetop spool setup nginx`, a block was given its own `access_log`. Its requests were missed, and `requests` was exact with no mark.

**Found by** a model that read the manual's limits.

**Cause.** The upgrade takes away the watcher of settings. Only the two byte counters of the old lines were doubted.

**Fix.** Every counter is partly counted from the upgrade until the set-up.

| Option | Result |
| --- | --- |
| A gap | Not built. Each upgrade would need `accept-loss`. |
| Mark every counter of each old line | Kept, since it needs no keeper. It is not enough: if all requests go to that block, there is no line to mark. |
| The keeper notes when it first finds old lines, the set-up ends that time, and the shipper marks each five minutes of it | Chosen. The times are on the spool, so the shipper may be stopped throughout. |

**Cost.** Questions that contain that time stay partly counted, whether or not a block was missed.

**Tests.** `deploy.TestRequestsArePartlyCountedFromTheUpgradeUntilTheSetUp`, `ship.TestEachStepOfAnUnwatchedSpoolIsPartlyCounted` and `accesslog.TestTheMapsLinesArePartlyCountedOnlyAfterTheUpgrade`.
