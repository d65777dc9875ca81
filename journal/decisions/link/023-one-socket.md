# A wave took 100 ms to leave

With 2,400 real processes a familiar round took about 0.75 s, where the links allow 0.63. The profile showed only 11% of the coordinator's time in
`sendmsg`, so the socket looked innocent. We timed the first packet to each branch instead: 2,400 emulated links in one process, 11 waves, medians,
on a machine with other work on it.

| Coordinator's socket | Last first packet leaves after | Wave (longest round trip 600 ms) |
| --- | --- | --- |
| `net.UDPConn` (9c8f289) | 106 ms | 705 ms |
| the same, with parity sent together 20 ms later | 101 ms | 699 ms |
| writers do not take turns | 18 ms | 619 ms |
| **both** (84b921f) | 15 ms | 617 ms |

Go lets one goroutine at a time write to a socket. Thousands were waiting on that lock, and waiting does not show in a CPU profile. The kernel needs no
such lock for UDP, so `socket.go` calls `sendmsg` without it. The 15 ms that remain are the loop that starts the calls.

We had expected the read loop to be the limit, and to need several sockets with `SO_REUSEPORT`. That would let a second coordinator bind the same port by
mistake, and would break a connection whose NAT moves it. For small replies it was not needed. The read loop is still one goroutine, and is the first
place to look at 10,000 branches. In one earlier run of first-time and familiar questions at 2,400, the socket's 8 MB buffer dropped 1,132 packets.

## With 2,400 real processes

At feefc2b, with empty branches on the reference links and other work on the machine: a coordinator that was killed and started again had all
2,400 back after 6.9 s, twice. When idle it used 0.77 cores and 337 MiB, status polls included, and all the branches together 1.3 cores. We have not
tried to lower that; sending the heartbeats in batches, so that the coordinator wakes less often, is the obvious next step.
