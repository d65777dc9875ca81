# Varnish lost or misplaced requests whose Host had been changed

**How it showed.** With VCL that drops the port from `Host`, 500 of 500 requests were ignored. `Host: Shop.example/img` added to another object's key, since Varnish lowers the case.
So did `Host: -shop.example`. Squid's `/\x41` counted as `/A`, and an HTTP/0.9 request at nginx had ` -` added to its key.

**Found by** a check of the connectors against the three real caches.

**The cause.** `%r` starts with the header as it came, and `%{Host}i` is what VCL left. The parser took the two to be the same. It also decoded backslashes in formats that do not escape with them.

**The fix.** `varnishncsa.conf` logs the header as it came. For the earlier format the parser ignores case, allows for a dot or a port that VCL took away, and otherwise gives the host as many slashes as VCL left in it.
If VCL took anything else from the host's end, the line is a bad one, and answers say so. Only a lone dash means no host. `Rules.Attentive` keeps earlier batches as they were.

**Test.** `TestKeysOfOddLines`, which also holds the keys of earlier batches.

**The cost.** `varnishncsa.conf` should be installed again. Until then a client can still add to another key if VCL removes a slash from `Host`, as in [bug 34](034-varnish-keys.md).
