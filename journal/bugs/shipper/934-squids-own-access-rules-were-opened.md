# Bug 934: Squid's own access rules were opened

**How it showed.** After a site's lone `miss_access allow ours`, outsiders got 200 in place of 403 (`squid-miss-access-opened`).

**Found by** a model testing Treetop against the programs that it relies on.

**Cause.** A list's default is the opposite of its last line, and our `deny` came last.

**Fix.** The rule has a file of its own that sorts first, and the set-up puts it only in a list that it is the first line of: `adapted_http_access`, or else `miss_access`. The site's lines then decide the default, and cannot shadow ours. `tcp_outgoing_address` with an address that nobody has was tried first: it has no default to turn, but gives 503, and a site's own line overrides it.

**Test.** `deploy.TestASetUpLeavesSquidsOwnRulesAsTheyWere`.

**Cost, and what is left.** Each shop must run the set-up again. A lone `adapted_http_access allow` that is later put above the `include` needs one more run.
