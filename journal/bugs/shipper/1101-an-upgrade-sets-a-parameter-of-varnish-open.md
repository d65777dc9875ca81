# Bug 1101: an upgrade sets a parameter of Varnish (open)

**How it showed.** An upgrade is to change no cache's settings, and the fix of 1100 has it set `vsl_mask=+Debug`.

**Found by** a model reading that fix.

**Cause.** Without the parameter, Varnish does not log what it failed to send.

**Fix.** None yet. We kept 1100, since a false exact answer is worse. The logger should notice that the parameter is missing, and have `bytes_saved` marked as partly counted. The upgrade could then leave Varnish alone.

**Test.** `deploy.TestAnUpgradeChangesNoCachesSettings` is expected to fail.
