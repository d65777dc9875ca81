# Bug 1301: A bypass ended before the cache's reload

**How it showed.** A block that bypassed the spool was taken out of the settings, and the cache was not reloaded. The keeper stopped reporting a loss, though the block's requests were still not counted.

**Found by** a model mending the bypasses.

**Cause.** The keeper read the files, and the cache obeys what it last loaded.

**Fix.** Each load leaves things that the next one ends: nginx's workers, and Squid's listening sockets. Those that appear while the settings have a bypass are suspect, and the gap lasts while one does. A bypass that was never loaded makes none. The keeper notes them in its runtime folder, and forgets them when the bypasses are accepted. The spool's closing would not do as the sign: a rotation or `nginx -t` closes it too.

**Test.** `deploy.TestABypassLastsUntilTheCacheIsReloaded`.

**Cost, and what is left.** The keeper's unit may now see other users' processes. A Squid with `workers` or a `rock` store is taken to share its sockets through a reload, so there the files still decide. A bypass that is loaded and then taken out, both between two looks, passes unseen.
