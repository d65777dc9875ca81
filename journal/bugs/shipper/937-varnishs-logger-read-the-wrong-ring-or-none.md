# Bug 937: Varnish's logger read the wrong ring, or none

**How it showed.** Answers were exact without Varnish's requests after a move in a container (`varnish-move-stops-counting`), beside a killed run's ring in the old folder (`varnish-stale-ring`), and after a first run beside a paused logger (`short-varnish-run-unseen`).

**Found by** models testing operations, the caches and the known issues.

**Cause.** A ring with another boot id was dropped for good, though a container shows two in one boot. A ring was left only once it was deleted. A folder was watched only once it existed.

**Fix.** A dropped ring that grows is taken up from the saved place; a live pid would be no proof, since pids repeat after a boot. The logger reads the folder in which Varnish last started. A folder that appeared during a pause is a gap if it is older than its present manager.

**Test.** `deploy.TestVarnishsLoggerCopiesAllOrSaysSo` (another boot id), `TestAFirstRunOfVarnishBesideAPausedLoggerIsAGap` and `varnish.TestAnOldFoldersRingYieldsToANewerFolder`.

**Cost, and what is left.** A short run beside no logger at all is still unseen.
