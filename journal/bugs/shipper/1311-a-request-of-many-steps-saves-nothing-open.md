# Bug 1311: a request of many steps saves nothing (open)

**How it showed.** A hit of 1 MB that VCL restarted saved 0 bytes. So did a request at nginx with 50 cached slices and 450 fetched. Neither had a mark.

**Found by** a model trying leads with real caches.

**Cause.** `varnishncsa` leaves out the attempts before a restart, which may have fetched the very body that is then a hit. nginx's list of a request's fetches is cut at 2,000 bytes.

**Fix.** In part: such a hit now makes `bytes_saved` partly counted. A restarted ESI part still has no mark, nor has a restarted miss that a 304 confirms. The true figure was not tried: the logger would have to join the attempts, and nginx's maps cannot add.

**Test.** `accesslog.TestARequestOfManyStepsSavesWhatWasCached`, which is expected to fail, but only with the mark. The row "restarted" of `TestRealCachesCountWhatTheyFetch` and `TestNginxSavesNothingWhereItsListOfFetchesIsCut` asserted that there was none, and now demand it.

**Cost.** Windows with such a request say that `bytes_saved` is partly counted, even if it saved nothing.
