# Bug 605: A whole URL with no path and a slash in its query gets another key at nginx (open)

**How it showed.** `GET http://shop.example?next=/cart` counted as `shop.example%3Fnext=/cart` at nginx, and as `shop.example/?next=/cart` at Squid. The exact total of the second was short.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** The format in `deploy/caches` joins the host and the target. nginx lets `?` through in a `Host` header, so a request for `/cart` with the header `shop.example?next=` has the same line. The shipper takes it for that, since otherwise a header could choose a key (bug 34).

**What is left.** No reader of that format can tell the two apart. A format with the host in a field of its own could. That was not tried, since every nginx would need the new setting.

**Test.** `ship.TestAQueryWithNoPathHasOneKeyAtNginx` is marked as open.
