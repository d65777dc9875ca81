# Bug 2455: A sliced hit of FastCGI, uwsgi or SCGI was no hit

**How it showed.** With `slice` and `uwsgi_cache`, nine hits of a file were an exact 0 `hits` (`sliced-gateway-hit-is-no-hit`). With `add_header ETag '"1-2"'`, they also saved nothing. No release had it.

**Found by** a model testing the latest fixes.

**Cause.** The fix of [2451](2451-nginxs-own-reply-counted-as-saved.md) took a hit of those modules for a reply of nginx's own if its length or ETag was not the cached one. Filters change both.

**Fix.** That fix is undone. An exception for slices would leave `add_header` and any filter that states another length. Without the rule for ETags, the label would miss each compressed page, which is what browsers ask for.

**Test.** `accesslog.TestAHitOfFastCGICountsWhateverFiltersMakeOfIt`, with a real nginx.

**Cost.** Bug 2451 is open again.
