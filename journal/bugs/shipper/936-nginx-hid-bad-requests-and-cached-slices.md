# Bug 936: nginx hid bad requests and cached slices

**How it showed.** Replies of 400 and 414 were no errors (`nginx-bad-request-uncounted`), and beside `auth_request` cached slices saved nothing (`nginx-auth-hides-slice-hits`).

**Found by** a model testing the way from a cache's log to an answer.

**Cause.** `$request_length` is 0 for a refused first line, as for a subrequest. And a `map` keeps the first value of `$body_bytes_sent`, which was the check's 0.

**Fix.** A line with no URL is a request. `$body_bytes_sent` is read only for a hit, and later hits are told from an early one by their URI.

**Test.** `accesslog.TestARequestThatNginxCannotReadIsAnError`, and two rows with checks in `TestRealCachesCountWhatTheyFetch`.

**Cost, and what is left.** The second needs a new set-up. A page's only cached include still saves nothing if it ends before any byte is sent.
