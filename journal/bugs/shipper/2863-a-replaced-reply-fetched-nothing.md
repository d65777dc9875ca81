# Bug 2863: a reply that nginx replaced fetched nothing

**How it showed.** With `proxy_intercept_errors`, an origin's error page of 300 bytes added nothing to `bytes_missed`. Nor did the body beside an `X-Accel-Redirect`. The manual says that what nginx had read counts.

**Found by** a model that held the module's lines against what an origin sent.

**Cause.** The headers of such a reply pass through no filter, and the module began to measure only in its filter.

**Fix.** It also takes a closed upstream whose headers were read and not sent. It looks in its filter, and before the access phase, where no other upstream has yet taken that one's place. As with any reply that nginx hangs up on, that is at most one buffer, and nothing of chunks or FastCGI.

**Test.** `accesslog.TestAReplyThatNginxReplacesCountsWhatWasRead`.
