# Bug 2451: nginx's own reply counts as saved

**How it showed.** nginx cached a 404, and `error_page` answered with a file of its own. Ten requests gave an exact `bytes_saved` of 9 MB, of which none came from the cache (`own-file-counts-as-hit`).

**Found by** a model testing access logs and imports.

**Cause.** `$upstream_cache_status` outlives an internal redirect.

**What was tried.** A redirect clears `$proxy_host`, but a hit of FastCGI, uwsgi or SCGI has none either. So the spool's settings labelled a hit that also had another length than the cached one, or a file's ETag that the cached one lacked. That missed a compressed reply with no ETag, and each page under `ssi` or `sub_filter`. It also took the hits of ordinary requests ([2455](2455-a-sliced-gateway-hit-was-no-hit.md)), so it was undone.

**Mended since.** [nginx's module](../../decisions/shipper/2600-counting-inside-nginx.md) asks whether the reply that is sent is the cached one.

**Test.** `accesslog.TestAReplyThatNginxPutsInAHitsPlaceSavesNothing` and `TestAnErrorPageCountsByItsOwnSource`.
