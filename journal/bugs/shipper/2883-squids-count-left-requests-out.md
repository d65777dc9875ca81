# Bug 2883: Squid's count left out requests that were not the keeper's

**How it showed.** A visitor sent the keeper's user agent and path. Its hits on an origin's page of that name, and its refused tries at the manager, were in no log, not even the site's. Apart from that, a site's `stats_collection deny` hid the loss of what it matched.

**Found by** a model testing the spools of Squid and Varnish.

**Cause.** The rule for the keeper's questions went by what any client can send, and the list ended with that rule.

**Fix.** A question must also come from `127.0.0.1` or `::1`, and have a reply with no `Age`. `stats_collection allow all` follows, at the price that Squid's own statistics have every request. Squid 5.7, 6.13 and 7.7 were tried.
A site's line before ours still wins. A request that is then neither logged nor counted leaves the spool and the count as they were.

**Test.** `deploy.TestAVisitorWhoAsksAsTheKeeperDoesIsLogged`, `TestASitesStatsCollectionHidesNoLoss` and `TestARequestThatSquidNeitherLogsNorCountsIsTheTwinOfNone`.
