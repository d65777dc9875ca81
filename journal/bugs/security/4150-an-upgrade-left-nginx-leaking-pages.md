# Bug 4150: An upgrade left nginx leaking pages

**Found by** a model following leads about upgrades.

**How it showed.** A shop with 0.2.0's spool gave Bob Ann's page after the package's upgrade, until somebody ran the setup.

**Cause.** The earlier setup wrote `log_subrequest on` (2222), and the upgrade changed no settings.

**Fix.** `postinst` runs `treetop spool upgrade`, which takes that line out, notes when it ended, and reloads nginx. It needs no module. Where the settings make subrequests, the lines then say that those are unknown, and save nothing, since a figure that is partly counted must still be a lower bound.

**Test.** `deploy.TestAnUpgradeStopsNginxLoggingSubrequests`, `accesslog.TestALineOfNginxsThatCannotKnowItsSubrequestsSavesNothing`.

**Cost.** One reload of nginx. Until the setup, such a site counts no bytes saved, and none that its subrequests fetch. Every counter was marked for that time already.
