# Bug 949: an odd Host joins the path in Varnish's own log

**How it showed.** 50 requests for `/b.bin` with `Host: shop.example/img` counted for `/img/b.bin`, exact (`varnish-host-joins-path`).

**Found by** a model reproducing the known issues.

**Cause.** `varnishncsa`'s own format has the same bytes for both (`TestAHostHeaderChoosesNoOtherKeyAtVarnish`).

**Fix.** Varnish's ring has the header apart, and has each request before the log does. A shipper that meets such a format reads the ring too, and parts the lines of the odd requests where their header ended. It matches them by second, status and URL. Refusing or marking every such log would have taken exact answers from each honest one, and a gap for each odd header would let any scanner make one.

A mark on each line with a second slash and no ring was tried later, and undone. It made honest logs partly counted, which `accesslog.TestLayoutsThatAreRead` forbids.

At first a shipper read the ring of another Varnish, whose logger had the same relative `-w`. Such a path is now taken from the logger's own folder.

**Test.** `accesslog.TestAnOddHostCountsForNoOtherObjectInVarnishsOwnLog`. What is left has `TestAnOddHostCountsForNoOtherObjectWithoutVarnishsRing`, which is expected to fail.

**Cost, and what is left.** That shipper maps the ring, of 80 MB by default. Twins within one second may swap their sizes. Where the ring is gone, overwritten or out of sight, as for an import, only the twin line survives. A shipper that may not read it warns.

**Closed as a limit.** `accesslog.TestAnOddHostLeavesTheSameBytesInVarnishsOwnLogAsAnHonestRequest` runs both histories on two real Varnishes, and stops them. The rings are gone, and the logs are equal but for their times. It replaces the test that was expected to fail.
No record of ours could tell them apart: an imported log was written before Treetop ran, and a followed one's ring is read wherever it can be. A spool has the header in a field of its own.
