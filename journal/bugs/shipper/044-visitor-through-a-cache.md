# Bug 44: a cache's visitors had every right at the branch

**How it showed.** With the guide's set-up, a visitor asked Squid for `http://127.0.0.1:7071/v1/backup` and got it, and could send counts too.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** A listener without tokens trusted every connection from loopback. The cache is on loopback, and fetches for strangers.

**Fix.** The node refuses a request that bears a proxy's headers. A proxy can be set to add none, so it also asks the kernel who has the other end of the connection,
and refuses the users and processes of caches (`httpapi/proxy.go`). A socket that is already closed has no owner, and is refused. Squid's settings close ports 7070 and 7071 with `miss_access`,
since Debian reads them after the `http_access` line that lets the shop in. An unknown relay that adds no header sends the same bytes from the same kind of process as a local program, which needs no token.
Only `--tokens` can shut that out: [Security](../../../docs/reference/security.md#proxies-and-loopback) says when to give it.

**Test.** `TestAVisitorOfSquidCannotReachTheBranchBesideIt`, `TestACacheThatHidesItselfStillGetsNoRightAtTheNode` (real Squid, its tunnel, nginx and Varnish, each adding no header) and `TestSquidsRulesAloneKeepVisitorsFromTheBranchsPort`, in `internal/ship`.

**What the first fix broke.** It read the name of every process for each new connection: 60 ms of processor time beside 3,000 idle processes, where a batch had taken 1 ms. A fleet on one machine paid that at every node.
Remembering which processes are proxies would be unsafe, since a script can become one and keep its id. So the node now looks for the socket's holder, first among its last callers and the newest processes, and stops when it has it (`httpapi/programs.go`).
That also lets in an honest program of a user who has a hidden proxy. The first fix also took a process that it could not read, for want of files, to have ended, and dropped without a word the batch of a sender that had hung up.
Such a sender cannot be told from a tunnel whose visitor has hung up, so it is still refused, but with a warning. The tests are in `httpapi/proxy_linux_test.go`.

**Cost.** Beside 3,000 processes, a batch on a new connection takes 1 ms from a program that has called before, and 3 ms from a new `curl`. An old program's first call can take 90 to 280 ms.
If the node and its caller are two different users, neither of them root, each new connection still costs a look at every process that the node can see: 20 ms with 3,000 of its own user's. A producer must wait for the reply.
Programs that run as a cache's user, and proxies that were put before a node on purpose, now need tokens. Squid's visitors cannot reach ports 7070 and 7071 of any host.
