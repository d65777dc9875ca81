# Bug 44: a cache's visitors had every right at the branch

**How it showed.** With the guide's set-up, a visitor asked Squid for `http://127.0.0.1:7071/v1/backup` and got it, and could send counts too.

**Cause.** A listener without tokens trusted every connection from loopback. The cache is on loopback, and fetches for strangers.

**Fix.** The node refuses a request that bears a proxy's headers. A proxy can be set to add none, so it also asks the kernel who has the other end of the connection,
and refuses the users and processes of caches (`httpapi/proxy.go`). A socket that is already closed has no owner, and is refused. Squid's settings close ports 7070 and 7071 with `miss_access`,
since Debian reads them after the `http_access` line that lets the shop in. An unknown relay that adds no header sends the same bytes from the same kind of process as a local program, which needs no token.
Only `--tokens` can shut that out: [Security](../docs/security.md#proxies-and-loopback) says when to give it.

**Test.** `TestAVisitorOfSquidCannotReachTheBranchBesideIt`, `TestACacheThatHidesItselfStillGetsNoRightAtTheNode` (real Squid, its tunnel, nginx and Varnish, each adding no header) and `TestSquidsRulesAloneKeepVisitorsFromTheBranchsPort`, in `internal/ship`.

**Cost.** The first request on each connection to a node without tokens reads the name of each process that the node can see: 7 ms with about 470. Programs that run as a cache's user, and proxies that were put before a node on purpose, now need tokens. Squid's visitors cannot reach ports 7070 and 7071 of any host.
