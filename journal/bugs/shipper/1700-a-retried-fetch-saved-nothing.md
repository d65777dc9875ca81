# Bug 1700: A retried fetch saved nothing

**How it showed.** VCL retried a fetch, which a 304 then ended. The 1 MB that was sent from the cache was not in `bytes_saved`, and there was no mark.

**Found by** a model mending [1311](1311-a-request-of-many-steps-saves-nothing.md).

**Cause.** A request names its fetch's first attempt, and only the last has a line. So the parser never paired them.

**Fix.** The logger has each retry name the first attempt, and the parser pairs it by that.

**Test.** The row "retried and revalidated" of `accesslog.TestRealCachesCountWhatTheyFetch`.
