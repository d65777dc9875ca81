# Bug 215: one token could use up a node's memory with connections

**How it showed.** Three hundred requests with a token and 60 KB of short header lines held 296 MB. So did headers that never ended on a connection that had once shown a token (229 MB), and 1,200 unread scrapes of `/metrics` with long URLs (318 MB).
Only the limit on open files bounded that, at a branch as at a coordinator.

**Cause.** A connection that showed a token was taken off the listener's books, and the outbox counts only questions and lists.

**Fix.** Such connections have a second account, of 256 MiB, in which a caller may hold as much as it leaves free. Any more stay among the anonymous ones, of which the source with the most loses its oldest.
`/metrics` is made whole before it is written, so a slow reader holds only the page. The three floods now hold 134, 86 and 98 MB.

At first such a connection was also charged 24 bytes for each byte of its body. So once a crowd had spent a caller's part, a batch of 4 MB from that caller closed its own connection, and older ones first.
A body that follows a valid token is now free in both accounts, since its handler bounds it.

**Test.** `httpapi/callers_test.go`.

**Cost.** A caller with over about 5,000 connections loses some.

**Still open.** The two accounts do not fall with `--memory`, so many callers together can pass a low one, by a bounded amount (`TestTheConnectionsOfManyCallersStayWithinTheLeastMemory`). Smaller accounts would close the connections of an honest crowd.
