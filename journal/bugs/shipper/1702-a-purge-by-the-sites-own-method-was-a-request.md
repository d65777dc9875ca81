# Bug 1702: A purge by the site's own method was a request

**How it showed.** VCL purged on the method `CLEAR`, and each purge counted as a request for its object.

**Found by** a model trying leads with real caches.

**Cause.** Only a list of words showed a purge.

**Fix.** In Varnish's spool, a success that VCL makes itself is no request unless its method is one of HTTP's own.

**Test.** The row "purged by the site's own method" of `accesslog.TestRealCachesCountWhatTheyFetch`.

**What is left.** A purge by `DELETE` or `GET` has the same line as any other reply of VCL's. Other logs still go by the list.
