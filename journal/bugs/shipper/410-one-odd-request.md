# One odd request made every counter partly counted

**How it showed.** After the fixes to bugs [351](351-a-host-that-vcl-changed.md) and [352](352-served-lines-with-no-key.md), any visitor could make answers say "partly counted":
with `GET ftp://x/y` at Varnish, `GET a/b` at a Varnish that redirects, or `GET http://shop.example?x` at an nginx that logs JSON.

**Found by** a check of those fixes against real caches.

**The cause.** The parser could not tell Varnish's new format from the earlier one, so it took an odd target for the end of a host that VCL had shortened. nginx logs the third target as `?x`, which passed for a URL with no scheme.

**The fix.** `varnishncsa.conf` writes `as_sent` before the host. The host's end is then certain, and a target that is not a path or an HTTP URL is ignored. Earlier shippers pass over that word.
In the earlier format another scheme is ignored too. `?x` counts as `/?x`.

**Tests.** `TestAServedLineThatGivesNoKeyIsAdmitted`, `TestKeysOfOddLines`.

**The cost.** Until `varnishncsa.conf` is installed again, a served `a/b` still makes the counters partly counted: that line is also what a shortened host gives.

**Tests that are gone.** Commit `540b1430` took out `TestAServedLineThatGivesNoKeyIsAdmitted`.
