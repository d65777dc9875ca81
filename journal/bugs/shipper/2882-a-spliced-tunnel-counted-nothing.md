# Bug 2882: a spliced tunnel counted nothing

**How it showed.** With `ssl_bump peek` and then `splice`, a download of 1 MB was in no answer.

**Found by** a model testing the spools of Squid and Varnish.

**Cause.** Squid 5.7 logs such a tunnel as `TCP_TUNNEL/500`, and only a 2xx counted.

**Fix.** Bytes under `TCP_TUNNEL` count, whatever the status, in every format that has that word. The tunnels that failed had no bytes, or another word.

**Test.** `accesslog.TestATunnelIsAMissUnderItsHost`.
