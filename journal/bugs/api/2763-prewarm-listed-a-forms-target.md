# Bug 2763: `prewarm` listed a form's target

**How it showed.** 50 lines of `POST /api/order/confirm` put that URL first on the list that every shop would load.

**Found by** a model trying the product as a new user would.

**Cause.** The list was the top keys by requests, and a key does not say its method.

**Fix.** A key is listed only if it has saved bytes in that region, which proves that a cache stores it. The command asks for a quarter more rows, and again for four times as many while the list is short.

**Not chosen.** A counter of uncacheable requests would say nothing of counts that are already stored, and each fleet would have to add it. It would also list what nobody has yet seen to be cached.

**Test.** `e2e.TestPrewarmListsOfARealFleet` and `TestPrewarmNeedsAWordToListWhatNoCacheIsKnownToStore`.

**Cost.** An object that only ever missed in a region is not on its list. Logs with no cache status need `--uncached`. A site that caches replies to POST has those URLs listed.
