# Bug 1100: An upgraded Varnish logged no failed write

**How it showed.** After a package upgrade from 4b159d91, ten abandoned downloads of a film of 50 MB still saved an exact 500 MB, and `treetop doctor` said nothing of it (`upgraded-varnish-abandoned`).

**Found by** a model testing the fixes to the caches' logs.

**Cause.** [930](930-varnish-saved-the-whole-of-an-abandoned-download.md) needs `vsl_mask=+Debug`, and only `treetop spool setup` gave that.

**Fix.** If Varnish has a spool, `postinst` sets that one parameter with `varnishadm`, and adds a drop-in that does so after each start. If either fails it says so, and the upgrade goes on. It does not run the set-up, which refuses a command of the site's own, and whose renaming of the old drop-in can change which command wins. That renaming now keeps a step after each start, since it replaces this drop-in.

**Test.** `deploy.TestAnUpgradeHasVarnishLogFailedWrites`.

**Cost, and what is left.** Each start of Varnish runs `varnishadm`. Until the set-up puts the parameter in the command, a download that is abandoned in the moment before that still counts whole. Nothing notices if the parameter is missing, as it is without the package until the new settings are taken.

**Tests that are gone.** Commit `d9bf941b` took out `TestAnUpgradeHasVarnishLogFailedWrites`.
