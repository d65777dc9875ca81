# Varnish's long URLs, and its Host header

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** Two objects with long URLs were counted under one key that nobody had asked for. The header `Host: shop.example/img` counted `/b.bin` as `shop.example/img/b.bin`.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**The cause.** Varnish cuts a URL in its log at 254 bytes, and `varnishncsa` joins the header to the path with nothing between.

**The fix.** `deploy/caches` raises `vsl_reclen`, and logs the header in a field of its own. The shipper parts the two, and escapes a host that holds `/`, `?` or `@`, in every format. In the stock format it leaves out a URL of just 254 bytes, and marks the counters as partial.

**Tests.** `ship/varnish_long_url_test.go`, `ship/varnish_host_header_test.go` and `TestWhatVarnishMakesOfAHostAndAURL`.

**The cost.** Operators must change two settings and restart Varnish.

**A hole found later.** nginx lets `?` and `@` through in a `Host` header, so `x@shop.example` chose a key of `shop.example`. Such a host is now escaped in a whole URL too: `TestAHostHeaderChoosesNoKeyThroughNginx`.

**A mend that was undone.** A line without the header's own field is in doubt if its path has a second slash, so for a while its batch marked the counters as partial. That was only a warning: the forged request still counted for the other object, in an exact answer. And nearly every honest path has a second slash, so one such Varnish took the hit ratio from the whole fleet, for good in questions with no window, and drowned the same mark for lines that were really lost. The bug does less harm, since a client can also add to an object's count by asking for it. The shipper now only says it in its own log (`TestVarnishsOwnFormatIsWarnedOfAndKeepsItsHitRatio`).

**Still open** for the stock format, in `TestAHostHeaderChoosesNoKeyInVarnishsOwnFormat` and `TestAHostHeaderAddsNothingToAnotherObjectInVarnishsOwnFormat`. A forged request's line is the same as an honest one, so a shipper must count both or neither. To leave both out would give up nearly every line of such a log, and to wait for a person would stop running shippers at an upgrade.

`TestVarnishsOwnFormatHasOneLineForAForgedRequestAndAnHonestOne` sends both requests through a real Varnish, and shows that the lines differ in nothing but their times. So no reader of that format can mend this. Only the format in `deploy/caches` does.

**Tests that are gone.** Commit `540b1430` took out `TestAHostHeaderAddsNothingToAnotherObjectInVarnishsOwnFormat`, `TestAHostHeaderChoosesNoKeyInVarnishsOwnFormat`, `TestAHostHeaderChoosesNoKeyThroughNginx`, `TestVarnishsOwnFormatHasOneLineForAForgedRequestAndAnHonestOne`, `TestVarnishsOwnFormatIsWarnedOfAndKeepsItsHitRatio`, `ship/varnish_host_header_test.go` and `ship/varnish_long_url_test.go`.
