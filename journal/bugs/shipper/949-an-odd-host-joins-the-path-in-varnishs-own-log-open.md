# Bug 949: an odd Host joins the path in Varnish's own log (open)

**How it showed.** 50 requests for `/b.bin` with `Host: shop.example/img` counted for `/img/b.bin`, exact (`varnish-host-joins-path`).

**Found by** a model reproducing the known issues.

**Cause.** `varnishncsa`'s own format has the same bytes for both (`TestAHostHeaderChoosesNoOtherKeyAtVarnish`).

**Fix.** None. Only refusing or marking every such log would tell, and that would take exact answers from each honest one. The spool keeps them apart.

**Test.** `accesslog.TestAnOddHostCountsForNoOtherObjectInVarnishsOwnLog`, which is expected to fail.

**Cost, and what is left.** A visitor can add to a key without fetching its object.
