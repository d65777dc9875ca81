# Varnish's long URLs, and its Host header

**How it showed.** Two objects with long URLs were counted under one key that nobody had asked for. The header `Host: shop.example/img` counted `/b.bin` as `shop.example/img/b.bin`.

**The cause.** Varnish cuts a URL in its log at 254 bytes, and `varnishncsa` joins the header to the path with nothing between.

**The fix.** `deploy/caches` raises `vsl_reclen`, and logs the header in a field of its own. The shipper parts the two, and escapes a host that holds `/`, `?` or `@`, in every format. In the stock format it leaves out a URL of just 254 bytes, and marks the counters as partial.

**Tests.** `ship/varnish_long_url_test.go`, `ship/varnish_host_header_test.go` and `TestWhatVarnishMakesOfAHostAndAURL`.

**The cost.** Operators must change two settings and restart Varnish. Until they do, a forged header leaves no trace in the log, and cannot be caught.

**A hole found later.** nginx lets `?` and `@` through in a `Host` header, so `x@shop.example` chose a key of `shop.example`. Such a host is now escaped in a whole URL too: `TestAHostHeaderChoosesNoKeyThroughNginx`.

**Still open**, in `TestAHostHeaderChoosesNoKeyInVarnishsOwnFormat`. In the stock format a host with a slash gives the same line as an honest request, so no shipper can tell them apart.
