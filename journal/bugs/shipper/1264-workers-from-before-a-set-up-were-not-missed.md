# Bug 1264: workers from before a set-up were not missed

**How it showed.** `first-setup-misses-old-workers`: a request was under way at the first `spool setup nginx`, and ended 40 s later. Its window was exact without it.

**Found by** a model testing logs.

**Cause.** Only a move waited for the old workers.

**Fix.** If any is left 2 s after the reload, the header notes them, and the time until they end is a gap ([1251](1251-an-old-worker-wrote-to-a-deleted-spool-unwatched.md)). To wait for them instead could hold up a `join` for hours.

**Test.** `spool.TestAWorkerFromBeforeTheSetUpIsABreakUntilItEnds`.

**Cost, and what is left.** A shop that is set up during a download needs one `accept-loss --gaps` for questions without a window. Requests that end within those 2 s are taken to be from before counting began.
