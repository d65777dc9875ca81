# Bug 4309: `prewarm` listed a cached POST, and text that a shell expands

**Found by** a model following leads.

**How it showed.** nginx cached replies to `POST /search`, and the list had that URL. It also had `$(id)` and `{a,b}[1-9]`.

**Cause.** Saved bytes were taken as proof of a GET, and a key does not say its method (2763).

**Fix.** Among the statuses, such a hit counts under `200/HOST/PATH (not GET)`. A URL is listed only if it has saved more than those of its path. What curl or a shell would expand within quotes is escaped, and an odd host is left out. Putting the method in the object's key was not chosen: it would split stored counts.

**Test.** `TestPrewarmListsOnlyWhatAGETHasFoundInACache`, `TestNoShellOrCurlExpandsAListedURL` and `TestWhichKeysALineHasInTheOtherSpaces`.

**Cost.** One more question for each list. Hits that an older shipper counted have no method until they leave the window, nor have those of a fleet that counts no statuses. A cache may store an escaped URL under another key. `&` and `;` divide a query, so a URL still needs quotes.
