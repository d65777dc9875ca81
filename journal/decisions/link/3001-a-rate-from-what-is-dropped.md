# A link's rate is read from what it drops

## The problem

The long test took its rate from the times at which packets arrived. A coordinator that is working off a backlog makes them seem to come faster, and one that stalls, slower.
In a simulated start of 2,400 stand-ins, 13 links were overrated, by up to 2.5 times, and one then carried **69%** of its rate. Five rules about bunched packets had not closed that hole.

## The idea

When a link drops a packet, it lacks the room for it. All that it lets in afterwards, but for one packet, it must have made room for by sending. That holds for any bucket and queue, and needs only the times at which the packets left.
Applied to the logged tests of a real start, it gave 0.91 to 1.00 of the true rate for 98% of 1,922 links. The highest was 1.13, presumably since a sender reads its clock a little before it sends.

So that there is an overflow to time, the test's 96 KB now go first, and the rest follows at twice the roster's rate, and at least 1 Mb/s. A link that drops nothing still has what arrived beyond a bucketful. If its queue is long, it has the rate at which that drained, counted from when those packets left.

## What it gains

Believed over real rate, on the 2,400 links of seed 770113 (`go test ./internal/transport/link/protocol -v -run RatedWell -links 2400 -seed 770113`), and in `lab sim --branches 2400 --counters 500 --rate 1 --cores 2 --loading 20s --seed 783217 idle,for=1s`:

| | | Least | 1% | 10% | Median | Most |
| --- | --- | --- | --- | --- | --- | --- |
| idle hosts | before | 0.74 | 0.81 | 0.93 | 1.00 | 1.02 |
| | after | 0.69 | 0.81 | 0.95 | 1.00 | 1.02 |
| hosts that stall for up to 0.1 s | before | 0.40 | 0.72 | 0.86 | 1.00 | 1.00 |
| | after | 0.69 | 0.79 | 0.94 | 1.00 | 1.02 |
| a coordinator that catches up | before | 0.13 | 0.37 | 0.60 | 0.84 | **1.77** |
| | after | 0.59 | 0.80 | 0.96 | 1.00 | 1.02 |
| the simulation, on two cores | before | 0.11 | 0.16 | | 1.00 | **1.88** |
| | after | 0.33 | 0.46 | | 1.00 | 1.00 |
| a real start | before | 0.50 | 0.80 | | 1.00 | 1.02 |
| | after | 0.73 | 0.81 | | 1.00 | 1.04 |

In that simulation 361 links were under 0.75, and now 61. Results near the roster's rate are rounded to it, and those under 160 Kb/s to 128, which explains 1.02 and most of the lowest.

**It costs** more dropped packets in the test's half second: it offers 142 to 300 KB on the reference links, where it offered 106 to 220. What a slow link carries of it is the same.

## What failed

- **Taking every missing packet for a drop.** An acknowledgement reaches back 55 packets. Older ones may have arrived, and a bucket then counted as rate: 531 Kb/s for 200.
- **Drops in the burst, under jitter.** A receiver refuses a packet that is 55 behind. That overrated 22 of 400 links, so such drops are ignored once any packet has been overtaken. Ignoring them always underrated links that are faster than their roster.
- **Capping the result by the time of the last acknowledgement.** One stall of 1.3 s then quartered it. The cap now leaves the longest gap out.
- **The best of all pairs of a drop and a later packet.** Each pair is a proof in the model, but on real hosts the best was up to 1.32 times the rate.
- **A tail at 512 Kb/s.** A slow link waited up to 15 ms for its next packet, and was rated a tenth too low.
- **Half a second's allowance for the receiver, where nothing is dropped.** A link of 2 Mb/s with a queue of a second was rated at 1.4.
