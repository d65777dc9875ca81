# Counting inside nginx

**Problem.** nginx's log cannot say what a request fetched. It does not log a subrequest that is under way when the client leaves (1701, 2300), or anything at a stop (2105). Its cache status outlives a redirect (2451), and its length includes framing (2457). We rebuilt those facts with twelve maps and `log_subrequest`, which changed what sites served (2222), and depended on how `access_log` is inherited (2442, 2229). Each patch to the maps gave testers a new case.

## Options

A model ran each on nginx 1.22.1. The time is a worker's for a hit of 1 kB, the median of five runs of `wrk` on a busy machine, where runs spread by 2.5 to 4.5 µs.

| Option | A left include, a stop, a block with its own log | µs |
| --- | --- | --- |
| No spool | | 20.0 |
| The maps | miss all three | 23.8 |
| njs | misses all three | 28.4 |
| Lua's log hook | misses all three | 28.6 |
| **A module in C** | has all three | 21.4 |

The finished module took 18.8 to 20.2 µs, the maps 21.0 to 22.0, and no spool 17.2 to 17.5, in five alternate runs. Its line has 97 bytes for their 87, and takes as long to read: 1.7 µs, against 1.6 to 1.8, on a crowded machine.
Its cost is a build for each version of nginx, and C in a worker.

A header filter sees every subrequest's reply, the log phase writes the line, and an exit hook writes those that a stop cuts off. The module wraps the upstream's input filter, and measures what that adds. It writes facts, and the rules stay in Go.

## What a second reading found

The prototype had passed its tests. Another model read it beside nginx's source.

| Found | Mended by |
| --- | --- |
| Bytes that came with the headers counted whole. So an `auth_request` to FastCGI with no body fetched 24 bytes. | Bytes that nginx has not parsed count only if the reply has no framing. |
| An error page from the cache, in the place of a refused reply, was no hit. | Each reply is judged by its own source, and takes back the one that it replaces. |
| After a refused revalidation, the cached headers' buffer could pass for a fetch. | A reply with a hit's status is never watched. |
| A reload with `master_process off` left pointers into freed settings. | The module takes the new settings. |
| It called two functions that nginx exports only from 1.19, and made a gap of each fetch by another's upstream module. | A filter that it cannot wrap is counted by nginx's own length. |

The first two have tests that fail on the earlier code. For unparsed framed bytes we also thought of running the upstream's filter on them, or of a parser of our own. Neither was built: the first changes the upstream's state, and with the second the module would parse input. The price is at most one buffer of a fetch that nginx hangs up on, beside all that was still in the socket.

## Long downloads

One download filled 512 Kb/s for 100 s. Traffic showed 0 B, and then 432% of the link. So every 2 s a request that is under way gives what it has fetched since its last line, and its last line has the rest and the sum. A reader needs no memory between lines.
Running totals would have needed an id and that memory. The figure must never run ahead of the final one, which "read, less framing so far" would. That is a second reason to leave out unparsed framed bytes.

## A failed write

| Option | Result |
| --- | --- |
| A line that says how many were lost | Kept, but not enough: it dies with a worker that ends on a full disk, and until it comes answers are exact. |
| A counter in shared memory | Not built. It outlasts a reload, but not a stop. |
| A line at each worker's start and end | Not built. Every kill would be a gap. |
| A byte in the spool's header, or a mapped file | Not built. btrfs needs room to write over a block, and a mapped write then kills the worker. |
| **`ftruncate` on a second file** | Chosen. It needs no block and no permission but the open file. |

On a full tmpfs, ext4 and btrfs, 56, 14 and 5 lines of 2,005 were written, and each time the second file had its byte and a new time for later losses. XFS could not be mounted. A file system that has gone read-only refuses this too, and the reader's header with it.

## The lock

Workers share their master's open file, so the lock is a process's and not an open file's. The kernel then drops it whenever the worker closes that file, as when it reopens its logs. So the worker takes it again in its next turn, and every second. After a deletion, an old worker's lock stays on the old file. Tests cover that, a crash, `USR1` and `USR2`.

## Lines of the maps after the upgrade

The shipper saves when this release first read its spool. Later lines of the maps count, and leave both counters of bytes partly counted. We could not narrow that: any hit may be 2451's, and any fetch 2457's. An old worker's last lines are marked too.

## Under load

`accesslog.TestTheModuleUnderLoadWithSanitizers` took 30 s with its build. One run had 78,536 answers, five reloads, five reopenings and a stop. The spool had 78,540 requests and nginx's own log 78,532. AddressSanitizer failed it when we left too little room for a line, and when we left a freed request on the list. It cannot see an overrun within one of nginx's pools, so a line is built on the stack or the heap.

One request of the prototype's 355,551 had differed from nginx's own log. We did not reproduce that in 600 stops. We did find requests with two lines in both logs: a first try with the status 000, and a second, since Go's client sends a request again if it gets no reply. The prototype's run had 81 requests unlike the client's view in the spool, and 80 in nginx's log. A second try that the stop cut off would give just that. The test now counts tries, and allows no more lines than those.

The module's tests also passed on 1.28.0 and on 1.31.12 from nginx's repository. On 1.18.0 all passed but two cases, whose mock of SCGI and uwsgi does not hang up, as that version needs. HTTP/3, and HTTP/2 to an upstream by `proxy_pass`, were not tried.
