# Bug 1712: The mark for slices reached other requests

**How it showed.** At an nginx with no slices, `bytes_missed` was right but partly counted after a HEAD of a stale object, or a client that left one, or left a range that was passed on. And the site's own log had an empty `$request_completion` for every request with a subrequest.

**Found by** a model testing the fix of [1701](1701-an-abandoned-slice-is-not-logged.md), which caused both.

**Cause.** The settings took any fetching subrequest, or any 206, for a slice. They read `$request_completion` when a subrequest was logged, and nginx keeps that value.

**Fix.** A request is sliced only if its own upstream reply is a range other than the client's. A HEAD is never marked. The settings no longer read `$request_completion`, and read the reply's headers only for the request itself.

**Test.** `accesslog.TestNginxWithoutSlicesIsNotDoubted` and `TestNginxsOwnLogKeepsItsRequestCompletion`.
