# Bug 2450: A private working folder hides Varnish

**How it showed.** Varnish's unit was given `TemporaryFileSystem=/var/lib/varnish`. An exact answer had 5 requests for 35. A tmpfs that the whole machine sees is fine.

**Found by** a model testing the operator's tools.

**Cause.** The keeper compares the paths that Varnish and its logger are given, and one path leads to two folders.

**Fix.** The keeper compares Varnish's table of mounts with the logger's, so its own sandbox plays no part. In each it finds the working folder's device and its path within that device. A sandbox that binds a folder onto itself changes neither. If they differ, it records a loss at each look. It may not look through another user's `/proc/PID/root`, which would be simpler.

**Test.** `setup.TestAServiceWithAPrivateWorkingFolderIsCutOff` and `setup.TestASandboxDoesNotMoveAFolder`. On the package, the first case is now a gap. Upgrade, set-up, restart, reload, rotation and a cold start of the units stay exact. So do a shared tmpfs under `ProtectSystem=strict`, and the same `BindPaths` in both units.

**Cost.** Varnish's keeper lists the processes twice more at each look, every 10 s. As with another `-n`, a run between two looks is not judged.
