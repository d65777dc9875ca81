# Bug 1101: an upgrade sets a parameter of Varnish

**How it showed.** An upgrade is to change no cache's settings, and the fix of 1100 has it set `vsl_mask=+Debug`.

**Found by** a model reading that fix.

**Cause.** Without the parameter, Varnish does not log what it failed to send.

**Fix.** The upgrade leaves Varnish alone, since the logger now [notices that the parameter is missing](1300-varnishs-queued-bytes-passed-for-sent.md).

**Test.** `deploy.TestAnUpgradeChangesNoCachesSettings`. It and the tests of 1300 replace that of 1100, which demanded the change.
