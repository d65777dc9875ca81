# Bug 1306: Debian 13's Varnish was refused

**How it showed.** On Debian 13, `treetop join --ship varnish` failed with "varnishd has a command of your own", though nobody had changed it.

**Found by** a model mending the caches' settings, in a container with a real systemd.

**Cause.** Only Debian 12's command passed for the stock one.

**Fix.** The set-up adds its parameters to the command in the distribution's own unit.

**Test.** `setup.TestASetUpKeepsTheDistributionsCommand`.

**Cost, and what is left.** The drop-in keeps that command through an upgrade of the distribution, until the set-up runs again.
