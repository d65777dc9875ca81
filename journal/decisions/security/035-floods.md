# Bounding what strangers cost, without locking honest peers out

10,000 first packets of handshakes, 12 MB in all, cost a coordinator 535 MB. HTTP requests whose body never came held their connections for
ever. A plain cap mends both and makes a worse fault, since whoever fills the cap keeps everyone out. A cap for each address fails a chain whose
16,000 branches share one NAT. [Security](../../../docs/reference/security.md#floods) has the limits as they are.

## Handshakes

QUIC's Retry stops forged addresses at no cost in memory. It costs a round trip, so it is asked for only once 256 handshakes are open.
The same 10,000 packets now cost 12 MB. For real addresses we wanted to evict the oldest handshake, but the library gives no way to end one.
So a source may take a slot only while it holds fewer than are free: the rule by which switches share a buffer (Choudhury and Hahne's dynamic
threshold). It needs no number for each address, and always leaves room.

`go test ./internal/link -v -run BehindOneAddress -reconnect 16000`, one run each. Seconds until 50% and 99% had connected:

| | Simulated, 600 ms, no time to compute | Loopback, both ends on 8 cores of a busy machine |
| --- | --- | --- |
| no limit | 1.0, 1.1 | 6.9, 31.8 |
| the limit | **under half after 60 s** | 8.5, 18.3 |
| + a refusal stands for a second | 5.3, 10.3 | 12.8, 31.2 |

**The wrong guess** was that a handshake is one packet. With a post-quantum key the hello takes two. When the first was refused and a slot came free
before the second, that one opened a handshake whose peer had already left, and held the slot for 10 s instead of 0.6. Such handshakes took over the
slots. The unit tests and the run on loopback both passed; only the run with a long round trip at full size showed it.

So the limit costs a fleet behind one address about 9 s when computing is free, and the last branch came after 16.6 s. The runs on loopback were
bound by a machine with three times more work than cores, and show only that all get in.

## HTTP

Here a connection can be closed, so nothing is refused: the source that holds most of the budget loses its oldest connection, and a valid token takes a
connection out of the budget. Headers are charged by the byte, since short lines grow many times over when parsed.

- A deadline for the whole reply would cut off backups and long questions. It is for progress instead.
- A limit on TLS handshakes a second would lock out an honest caller behind the flood's load balancer long before the processor was busy. Limiting cores has no number to tune.
- HTTP/2 would need its own limits on streams and stalled windows. Our own client never spoke it, so it is off.
- Our first write deadline overrode the one that TLS sets for its last alert, so each stranger could have held up a shutdown for a minute. A test hung, which is how we knew.

A real coordinator and branch, with RSA certificates and 2,048 files each, were flooded for 14 s from the honest caller's own address with
silent connections, junk, and bodies that never came. One run each:

| | Connections opened | Honest requests served, and failed | Peak memory of the coordinator | Lines that it logged |
| --- | --- | --- | --- | --- |
| before | 7,120 | 129, 1 | 100 MB | 1,875 |
| after | 11,728 | 172, 0 | 76 MB | 5 |

Not measured: a flood of handshakes from real addresses through real sockets. The sharing of slots is tested only on the limit itself.
