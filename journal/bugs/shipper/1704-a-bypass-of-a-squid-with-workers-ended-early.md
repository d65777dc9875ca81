# Bug 1704: A bypass of a Squid with workers ended early

**How it showed.** With `workers 2`, `access_log none all` was loaded and then edited out with no reload. The keeper stopped recording the loss.

**Found by** a model trying leads with real caches.

**Cause.** Such a Squid keeps its listening sockets through a reload, so [1301](1301-a-bypass-ended-before-the-caches-reload.md) had no sign of one.

**Fix.** Its resolvers' UDP sockets stand in. In a trial with Squid 5.7, a reload renewed them and a rotation did not, and the loss then lasted until the reload.

**Test.** `setup.TestTheResolversOfASquidAreItsUsersSockets`, which covers only the finding of those sockets.

**Cost.** They are known only by their user. If another program of that user's opens one during a bypass, the gap lasts until that closes, or until `treetop spool setup`.
