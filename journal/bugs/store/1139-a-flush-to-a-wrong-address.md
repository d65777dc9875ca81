# Bug 1139: a `Flush` to a wrong address never ended

**How it showed.** With `https://` to a plain port, or a server that redirects a POST with 301, a `Flush` tried until its context ended.

**Found by** a model testing the clients, by reading. The test below reproduced it.

**Cause.** `Permanent` knew neither error.

**Fix.** It knows both. A shipper stops at them too, and says why.

**Test.** `client.TestAFlushToAWrongAddressEnds`.
