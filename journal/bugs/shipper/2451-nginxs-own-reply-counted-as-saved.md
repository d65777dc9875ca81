# Bug 2451: nginx's own reply counted as saved

**How it showed.** nginx cached a 404, and `error_page` answered with a file of its own. Ten requests gave an exact `bytes_saved` of 9 MB, of which none came from the cache (`own-file-counts-as-hit`).

**Found by** a model testing access logs and imports.

**Cause.** `$upstream_cache_status` outlives an internal redirect.

**Fix.** The spool's settings label such a hit `own=`, and it is neither a hit nor a miss. A redirect clears `$proxy_host`, but a hit of FastCGI has none either. So the reply must also have another length than the cached one, or a file's ETag that the cached one lacks. An installed site gets this from its next set-up.

**Test.** `accesslog.TestAReplyThatNginxPutsInAHitsPlaceSavesNothing`, with a real nginx, which also checks that FastCGI's hits still save.

**Cost.** A hit takes nginx 19.9 to 20.8 µs of CPU, from 20.3 to 21.3, in three runs each on a busy machine. A reply of nginx's that is compressed or a range, and has no ETag, still passes for the hit. A hit of FastCGI that a filter gives another stated length saves nothing.

**Still open.** `accesslog.TestACompressedReplyWithNoETagInAHitsPlaceSavesNothing` is expected to fail. By the variables that the label reads, it looks like a compressed hit of FastCGI.
