# QUIC's congestion window had to go

Reading quic-go's Reno sender raised a worry. It cuts the window by 30% at each loss, and grows it only while it is nearly full. A link
that carries a small question every few seconds never fills it. So chance losses should wear the window down, and nothing should build it up.

We tested that on the simulated clock: one 2 Mb/s, 600 ms link, a small call every 5 s, and then one reply of 100 KB. The floor is 1.0 s.

| Age of the connection | Stock window, 0.1% | Stock window, 1% | Ours, either loss |
| --- | --- | --- | --- |
| new | 1.46 s | 1.46 s | 1.06 s |
| 10 minutes | 1.58 s | 2.47 s | 1.05 to 1.06 s |
| 1 hour | 2.47 s | 6.14 s | 1.04 to 1.06 s |
| 8 hours | 6.14 s | 6.14 s | 1.04 to 1.06 s |

Each figure is one call; the stock columns are commit fe18e0e. **A ten-minute benchmark would not have seen this**, and every real fleet would have,
by lunchtime. Datagrams obey the same window, so they are no way round it. `TestLossCostsNoRoundTrip` guards against its return.

| Option | Why not |
| --- | --- |
| A setting | quic-go 0.66 has none for the window or the controller. |
| Reconnect when the window is small | A new window is 40 KB, and the link holds 150 KB. It would also drop pins. |
| Keep it open with padding | That spends the link to fool a counter. |
| Reach in with `unsafe` | It races with QUIC's goroutine, and breaks silently at an upgrade. |
| Our own patched copy | A whole QUIC stack to keep current, for one hook. |
| **apernet/quic-go** | Chosen. The fork that Hysteria maintains; it adds `SetCongestionControl`. |

The price: it trails upstream by a few releases, has no tags, and links in uTLS, which we do not use. Watch both projects for security fixes.
All that depends on the fork's hook is in `quic.go` and one line of `endpoint.go`, so going back is easy if upstream gains one.

We do not run without congestion control. Our pacer keeps to a measured rate, slows when the round trip shows a queue, caps the bytes
in flight, and takes under half of the link. A paged transfer that ignores the share got 89% of a 128 Kb/s link as payload, and 83% of a 2 Mb/s link
at 1% loss, with at most 200 ms of queue. We have not measured it against a competing TCP flow.

## Two surprises

The hook also shows each packet's fate, which gave us rates, loss and heartbeats with no protocol of our own.

But a 10% loss first read as 26%. When QUIC's probe timeout fires it writes off all that is in flight, even if only the acknowledgement was lost.
We now tell QUIC that the peer may delay acknowledgements by 2 s, so that our own probes come first.

The fork has since gone: see [29](029-packets-of-our-own.md).
