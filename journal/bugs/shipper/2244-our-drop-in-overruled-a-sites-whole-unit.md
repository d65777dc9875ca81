# Bug 2244: our drop-in overruled a site's whole unit for Varnish

**How it showed.** After the set-up, `systemctl edit --full varnish` had no effect on the command (`varnish-full-unit-overruled`).

**Found by** a model testing the connectors.

**Cause.** A drop-in overrules any unit's file. Bug 941 mended only the order of drop-ins.

**Fix.** A generator of systemd's hides our command if the site's unit has another than the distribution's, and keeps the tuning after each start. To give no command at all would cut URLs in the first moment of every ordinary start.

**Test.** `deploy.TestASitesWholeUnitOverrulesOurCommandForVarnish`.

**Cost, and what is left.** A short script at each `daemon-reload`. A unit that was overruled until now takes effect at Varnish's next start. As in bug 941, its first moment is logged without our parameters.
