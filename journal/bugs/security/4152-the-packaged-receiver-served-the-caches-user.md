# Bug 4152: The packaged receiver served the cache's user

**Found by** a model testing the guards.

**How it showed.** `treetop-ship@collector` took lines from `www-data` and `proxy`, so a visitor could forge counts through the shop's cache.

**Cause.** Its unit forbade netlink, and a node that could not ask who was calling only warned.

**Fix.** The unit allows netlink. Without that a node reads `/proc/net/tcp`, so that sandboxes with no `sock_diag` still work. With neither, it refuses to start without tokens.

Every other warning in the source was read. The administrators' socket and the tokens' file already fail closed. Squid's rule for our ports is only a second defence. A follower of `varnishncsa` that cannot read Varnish's memory still warns and goes on, as the reference says.

**Test.** `httpapi.TestANodeThatCannotTellItsCallersApartNeedsTokens`. `TestOnlyAnOpenSocketHasAnOwner` now tries both ways.

**Cost.** Without netlink, each new connection reads the list of all sockets.
