# Timing a link at the receiver

## The problem

Where uplinks had a quarter of the roster's rate, the first questions were planned for the roster's. A coordinator takes questions 2 s after the last branch
has connected, and an uplink took a median of 4.1 s to learn, and up to 9.5. With heavy waves from that moment, one link carried **84%** of its rate in 20 s.

```
go test ./internal/link -v -run Waves -simulate -links 600 -waves 10 -uplink 0.25 -warm 2s -heavy -every 1s
```

The sender timed packets by when their acknowledgements came back, which was all that QUIC offered. So traffic the other way spoiled a sample
([24](024-bunched-acknowledgements.md)), the two ends had to take turns with trains, and a train gave one of the five samples that a change needs.

## What changed

With [our own packets](029-packets-of-our-own.md) the receiver can say when a packet arrived.

1. **The receiver times a train**, gap by gap. A stalled host makes one long gap and then short ones, and cannot make five that are long and alike. So one *steady* train settles the rate.
   The coordinator believes a slow uplink as soon as it has timed it, a round trip before the branch could report it.
2. **An acknowledgement has the receiver's clock**, in two bytes. The rules against crossing traffic and bunched acknowledgements are gone.
3. **Five steady acknowledgements at under half of the rate** settle it too. Samples are sized for the old rate: after a fall from 2 Mb/s to 128 Kb/s, a link was once full for 10 s without yielding five.
4. **After a fall, the share is charged again** for what was sent since the old rate was last borne out. That stops short of the reserve for urgent calls; counting it all is what made them wait 14 s in [22](022-learning-links.md).

Of 2,400 uplinks at a quarter of the roster's rate, 14 are now misjudged 1 s after the last has connected, and **none after 2 s**. The command above gives **47.6%**.
Its median wave takes 16 s where it took 3.6, since it asks the slowest links for more than their share.

Heavy waves on stalling hosts, which is what made the old rules so cautious (`-heavy -links 200 -waves 20 -stall D`, one run each). Median wait, and links underrated and overrated at the end:

| | Stalls up to 300 ms | Stalls up to 1 s |
| --- | --- | --- |
| before | 1.69 s, 4 and 5 | 2.55 s, 0 and 0 |
| now | 1.58 s, 0 and 0 | 2.47 s, 0 and 0 |

## What failed

- Steady trains alone left the worst link at 67 to 79%. A link that is busy from its first second sends no train, and crossing requests spoiled every other sample. Hence 2.
- A whole train that waits for a stalled host is steady too, and very fast. So a steady train cannot take the rate above the roster's; that still needs five samples.
- The branch's first report left behind its train, and overwrote what the coordinator had just measured. Signals now go before a train.
- Once crossing traffic no longer discarded samples, two busy coordinators each measured half of the way down, and urgent calls waited up to 9 s on the smaller budget.
  A sample that rivals could explain now only asks for a train.
- Acknowledgements of a train's own packets gave samples that broke its run, and a link 16 times faster than the roster stayed underrated in 6 runs of 15. They no longer count.

**Left:** a link that slows while it carries only small calls is not found out until a larger message. On hosts that stall half of the time, 1 to 3% of idle uplinks are misjudged for some seconds after connecting.
