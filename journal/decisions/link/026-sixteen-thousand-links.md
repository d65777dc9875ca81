# The coordinator's work for each link

## The problem

A coordinator used 0.77 cores with 2,400 idle branches, and gave no exact answer at 10,000 ([23](023-one-socket.md), [72](../scheduling/072-headroom.md)).
`TestLoad` gives the link layer a process of its own, on real sockets, with the branches and emulated links in others:

```
go test ./internal/link -v -run 'Load$' -cpu 8 -load -links 16000 -every 500ms -waves 30 -warm 15s
```

An idle packet cost 150 µs there, and a small call 380. In our first profile, system calls were about a tenth. **The work is waking up**: a packet passed through
three or four goroutines, each cold in the cache, and often on a thread that had gone to sleep.

## What we changed

| Change | Why |
| --- | --- |
| The socket is outside Go's poller, and its reader lets packets gather for up to 4 ms | The poller wakes a thread for every packet that comes or goes. |
| All links' heartbeats fall on the same instants, 100 ms apart | One waking serves a hundred. |
| Whoever starts a call or takes a packet also sends what falls due | A connection has no goroutine for sending, only a timer. |
| A finished call resets that timer | It used to go off later for nothing. |
| A call can end in a callback | It needs no goroutine or channel. |
| [Fewer packets](025-fewer-packets.md) | |

Cores used by the coordinator. "Before" is the commit "Measure what waves cost a coordinator over real sockets". The two runs at 2,400 were side by side.
The machine was busy, so the emulator did not keep time, and we quote no waits.

| | 2,400, before | 2,400, now | 16,000, before | 16,000, now |
| --- | --- | --- | --- | --- |
| Idle | 0.36 | 0.13 | 1.44 | 0.58 |
| A wave of small calls every 0.5 s | 1.83 | 0.84 | 15 s of waves unfinished after 50 s | 4.5 |
| From the first connection to the last | 2.1 s | 1.8 s | 18.5 s | 15.0 s |
| Live memory | 183 MB | 160 MB | | 1,033 MB |

Before the third and fourth changes, a run at 2,400 took 1.12 cores. Of three runs at 16,000, two kept up with the waves. The third, when the machine was busiest, took twice as long.
The time to connect includes the branches' own handshakes on the same machine. Reading the `Stats` of 16,000 links takes 3 ms.

## One port, many sockets

A default host gives a socket room for about 550 small packets, which is 5 ms of replies. With the privilege, `SO_RCVBUFFORCE` lifts that. Without it we open up to 32 sockets on the port.
Entry 23 refused that for two reasons, and both have a cure. All the sockets feed one QUIC transport, so a NAT may move a branch to any of them. And the first socket binds
*without* `SO_REUSEPORT` and sets it afterwards, so a second coordinator fails as it should. A test covers the default limit. Under load we have only run four sockets of 4 MB, at 2,400 links.

## Wrong guesses

We expected the one reader to be the limit. At 16,000 it took under a tenth of the coordinator's CPU. Batched writes would save only the entry to the kernel, since
`sendmsg` is a tenth of the profile and nearly all of that is the packet's own passage. We built neither.

## What is left

A call costs 150 to 175 µs, and over half of that is inside quic-go, spread thinly. It has two goroutines for each connection and we have two, of which one only waits for streams.
Going much lower means fewer packets through QUIC: see the options in [25](025-fewer-packets.md). All connections share one lock in `port.go`, and it is the next thing to look at.
