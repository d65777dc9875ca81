# Bug 2457: FastCGI's framing counts as fetched

**How it showed.** A body of 10,000 bytes from FastCGI was an exact `bytes_missed` of 10,024. A request with one cached slice of 4,096 bytes and two fetched ones saved 4,048. uwsgi and SCGI gave the right counts. `4b159d91` has it too.

**Found by** a model running the case of [2455](2455-a-sliced-gateway-hit-was-no-hit.md) again.

**Cause.** `$upstream_response_length` includes the headers of FastCGI's records after the first.

**What was tried.** No fix was built. A line does not say how many records there were, and such replies often state no length.

**Mended since.** [nginx's module](../../decisions/shipper/2600-counting-inside-nginx.md) measures a body after the upstream's filter. That ends the framing of chunks too.

**Test.** `accesslog.TestAFetchFromFastCGICountsOnlyItsBody`, `TestNoFramingCountsAsFetched` and `TestFramingThatComesWithTheHeadersDoesNotCount`.
