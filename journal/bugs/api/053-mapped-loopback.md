# Bug 53: another site could ask at [::ffff:127.0.0.1]

**How it showed.** An image on another site's page made a coordinator without tokens carry out a question.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The node took that address for loopback. Browsers do not, and so leave out the header that names the request's site.

**Fix.** That form of `Host` is refused.

**Test.** `TestAnotherSiteCannotAskAtAnotherSpellingOfLoopback`, in a real browser.

**Cost.** Programs must write `127.0.0.1`, `[::1]` or `localhost`.
