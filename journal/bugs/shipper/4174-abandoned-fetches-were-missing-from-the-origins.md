# Bug 4174: Abandoned fetches were missing from the origins

**Found by** a model testing the fixes to the caches. The model that wrote [4165](../../decisions/shipper/4165-origins-count-their-own-requests.md) saw the slices.

**How it showed.** With clients that left early, Squid's origins had 336 of an origin's 404 requests, exact and unmarked. A slice or include of nginx's whose client left before its headers had no line at all.

**Cause.** The cache hangs up on the origin before any status comes, so the fetch was no request. One origin then logs 499 and another 200, and the cache cannot know which. The module met a subrequest only at its headers.

**Fix.** Such a fetch leaves the origins partly counted, and still adds its time under the status 000. At a request's end, the module also looks at the subrequests that were still waiting: slices, includes, updates and mirrors. On a real shop that was not enough: the branch dropped a space's mark if its batch had no counts, and now keeps it.

**Test.** `accesslog.TestAFetchThatIsLeftBeforeItsStatusLeavesTheOriginsPartlyCounted`, and `deploy.TestALoneFetchThatIsLeftBeforeItsStatusLeavesTheOriginsPartlyCounted`.

**Cost.** Where clients often leave before a slow origin answers, `--of origin` is often partly counted. No other space is.
