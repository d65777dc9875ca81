# Bug 1311: a request of many steps saves nothing

**How it showed.** A hit of 1 MB that VCL restarted saved 0 bytes. So did a request at nginx with 50 cached slices and 450 fetched. Neither had a mark.

**Found by** a model trying leads with real caches.

**Cause.** `varnishncsa` leaves out the attempts before a restart, which may have fetched the very body that is then a hit. nginx's list of a request's fetches is cut at 2,000 bytes.

**Fix.** Varnish's logger adds to a restarted request or part the ids of its earlier fetches, and the parser takes those from what it sent. Once nginx's list is full, its lines have the request's id, by which the parser adds up the further fetches. The id is a label, which an earlier shipper passes over.

**Test.** `accesslog.TestARequestOfManyStepsSavesWhatWasCached`, `TestFetchesBeyondNginxsListAreAddedUpAcrossARestart` and `TestARestartWhoseFetchesAreUnknownIsPartlyCounted`. Two rows of `TestRealCachesCountWhatTheyFetch` asserted that a restart saves nothing, and now demand the true figure.

**Cost, and what is left.** `bytes_saved` is partly counted for such lines of earlier settings or an earlier logger, and for a restarted hit that ends before two of its fetches.
