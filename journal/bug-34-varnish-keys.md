# Varnish's long URLs, and its Host header

**How it showed.** Two objects with long URLs were counted under one key that nobody had asked for. The header `Host: shop.example/img` counted `/b.bin` as `shop.example/img/b.bin`.

**The cause.** Varnish cuts a URL in its log at 254 bytes, and `varnishncsa` joins the header to the path with nothing between.

**The fix.** `deploy/caches` raises `vsl_reclen`, and logs the header in a field of its own. The shipper parts the two, and escapes a host that holds `/`, `?` or `@`, in every format. In the stock format it leaves out a URL of just 254 bytes, and marks the counters as partial.

**Tests.** `ship/varnish_long_url_test.go`, `ship/varnish_host_header_test.go` and `TestWhatVarnishMakesOfAHostAndAURL`.

**The cost.** Operators must change two settings and restart Varnish.

**A hole found later.** nginx lets `?` and `@` through in a `Host` header, so `x@shop.example` chose a key of `shop.example`. Such a host is now escaped in a whole URL too: `TestAHostHeaderChoosesNoKeyThroughNginx`.

**The stock format is no longer taken in silence.** A line without the header's own field is in doubt if its path has a second slash, since the header may have reached that far. Its batch marks the counters as partial, and the shipper says why (`TestAHostHeaderChoosesNoKeyInVarnishsOwnFormat`, `TestOnlyLinesThatAHostHeaderCouldHaveChosenAreAdmitted`). Earlier batches are replayed as they were. The cost is the hit ratio of every window with such a line, so install the settings before upgrading the shipper.

**Still open**, in `TestAHostHeaderAddsNothingToAnotherObjectInVarnishsOwnFormat`. The forged request still counts for the other object. Its line is the same as an honest one, so a shipper must count both or neither. To leave both out would give up nearly every line of such a log, and to wait for a person would stop running shippers at an upgrade.
