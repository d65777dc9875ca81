# Bug 215: one token could use up a node's memory with connections

**How it showed.** Three hundred requests with a token and 60 KB of short header lines held 296 MB. So did headers that never ended on a connection that had once shown a token (229 MB), and 1,200 unread scrapes of `/metrics` with long URLs (318 MB).
Only the limit on open files bounded that, at a branch as at a coordinator.

**Cause.** A connection that showed a token was taken off the listener's books, and the outbox counts only questions and lists.

**Fix.** Such connections have a second account, of 256 MiB, in which a caller may hold as much as it leaves free. Any more stay among the anonymous ones, of which the source with the most loses its oldest.
`/metrics` is made whole before it is written, so a slow reader holds only the page. The three floods now hold 134, 86 and 98 MB.

At first such a connection was also charged 24 bytes for each byte of its body. So once a crowd had spent a caller's part, a batch of 4 MB from that caller closed its own connection, and older ones first.
A body that follows a valid token is now free in both accounts, since its handler bounds it.

**Test.** `httpapi/conns_callers_test.go`.

**Cost.** A caller with over about 5,000 connections loses some.

## Many callers together

The two accounts did not fall with `--memory`, so 1,300 connections of 100 callers held 288 MiB where the limit was 256 MiB. **Found by** a test of the first fix with the least memory.

The accounts now take at most an eighth and a sixteenth of `--memory`, which comes out of the garbage collector's room. With 2 GiB or more they are as before.
The test is `TestTheConnectionsOfManyCallersStayWithinTheLeastMemory`. Bodies are [bug 310](../fleet/310-rosters-on-their-way-in.md).

**Cost.** With the least memory one caller keeps 512 connections instead of 4,096, and 256 more are shared with strangers instead of 1,024. A larger crowd loses its oldest connections, also if it is honest.
