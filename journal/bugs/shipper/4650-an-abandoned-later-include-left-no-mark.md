# Bug 4650: An abandoned later include left no mark

**Found by** a model testing the fix of [4174](4174-abandoned-fetches-were-missing-from-the-origins.md).

**How it showed.** Clients left a page while its second include waited for an origin. `--of origin` had 5 of the origin's 10 requests, exact and unmarked. An include that `error_page` had sent to a second origin was missing too.

**Cause.** At a request's end the module walked nginx's list of waiting subrequests, but nginx takes one off that list when its turn to send comes. The module also skipped any subrequest that already had a try.

**Fix.** The module lists every subrequest that passes the preaccess phase. A slice does not pass it, so the module also looks at the subrequest whose turn it is. At the end it adds whichever tries it lacks.

**Test.** `accesslog.TestAPartThatIsLeftBeforeItsStatusHasOneLineWhereverItIsInThePage`.

**Cost.** 24 bytes of the request's pool for each include or check. Not timed.
