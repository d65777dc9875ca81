# Bug 3343: a password that spoilt the proxy's URL

**How it showed.** With `HTTPS_PROXY=http://shop:123#x@proxy:3128`, the log and the doctor named "the proxy shop:123", and the branch asked DNS for `shop`. With a `%` in the password, the proxy was ignored without a word.

**Found by** a model testing the links, through a real Squid.

**Cause.** The library guesses at what it cannot parse, and drops its errors.

**Fix.** Such a value is an error that quotes none of it, and says what to encode. The branch still tries a direct connection.

**Test.** `stream.TestAPasswordThatSpoilsTheProxysURLIsReportedAndNotShown`.
