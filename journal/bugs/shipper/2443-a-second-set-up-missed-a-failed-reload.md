# Bug 2443: A second set-up missed a failed reload

**How it showed.** A bypass was mended in an edit that passed `nginx -t`, and that the reload refused. The set-up reported success and ended the gap, and an exact answer had 5 requests for 35. It did the same beside an nginx that systemd had not started.

**Found by** a model testing the operator's tools.

**Cause.** The old workers had the spool open too, and a new list of accepted bypasses cleared every suspect worker.

**Fix.** A new list clears the suspects only once the cache has loaded again. A set-up also fails unless its reload of nginx brings a new worker.

**Test.** `setup.TestASetUpEndsABypassOnlyWithAReload` and `deploy.TestASecondSetUpFailsIfNginxRefusesItsReload`.

**Cost, and what is left.** The refusal takes 30 s. Beside a cache that systemd did not start, a second set-up still succeeds, and the gap lasts until somebody reloads.
