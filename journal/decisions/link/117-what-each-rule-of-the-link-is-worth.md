# What each rule of the link is worth

## The problem

The link had 5,038 lines, and the aim was 4,000. We switched 30 rules off, one at a time, at `6f4b9f2`. Each time we ran the tests of calls, links and the port, and this:

```
treetop lab sim --branches 160 --counters 5000 --rate 10 --seed 530 idle,for=40s \
    load,operators=400,for=150s,rushes=75s load,operators=400,rushes=0s,faults=0.02,for=100s
```

With all rules on, the worst familiar small question took 1.3 s, and the worst first-time small one in a rush 1.5 s. It is one small run: any change moves those by up to a second, and it has one coordinator and a wide port.

| Rule | Without it, in the simulation | In the tests | |
| --- | --- | --- | --- |
| A beat travels with a request, so a packet has several frames | 1% more packets | only by chance* | **deleted** |
| A long message starts the first test early | the same | pass | **deleted** |
| Waiting for an acknowledgement is not idleness | the same | pass | **deleted** |
| Packets lost by chance count as delivered | the same | pass | **deleted** |
| The first test | a rush takes 35 s; 29 refused | the share is broken | kept |
| Later tests | the same | a link never recovers | kept |
| The planner is told the roster's rate until the test | a rush takes 5.8 s | pass | kept |
| First tests take turns at the port | the same | pass | kept: 10,000 would be 1.5 GB at once |
| A small message goes twice | 40% fewer packets; 99.85% of healthy branches included | loss costs a round trip | kept |
| Parity for longer ones | the same, with so few links | loss costs a round trip | kept |
| Loss is learned for each link | the same | loss costs a round trip, and passes for silence | kept |
| Parity yields when the share is low | a rush takes 4.8 s | a failing link holds calls up | kept |
| Brief messages keep some even then | the same. In a heavier rush a familiar question takes 10 s, not 4.6 | pass | kept |
| Short messages go first; one packet passes parity | a rush takes 2.1 s; 1.7 s | replies are late or too dear | kept, both |
| A quiet call draws a beat; pieces are lost when nothing has arrived; a probe repeats a piece | 4.2 s; the same; the same | repairs are late, or never come | kept, all three |
| A window limits what is in flight | the same | a slow uplink's share is broken | kept |
| Probes go fast | the same | silence takes over 5 s | kept |
| A link has slowed by delay; by loss; small packets can lower a rate | the same | failing links give no evidence | kept, all three |
| The port is in trouble; falls are then taken back; several losses are trouble | 15% more packets†; the same; 15% more† | a full port slows links and breeds parity | kept, all three |
| A new connection starts as if after a burst; handshakes are paid for; coordinators divide the pace | the same | the share is broken as coordinators come and go | kept, all three |
| The coordinator follows the branch's account | the same | its credit is wrong | kept: five lines |

\* Two coordinators' packets met at a policer of one packet, and the link was called slowed. That was a defect of its own, and is mended.
† That showed another: what a test lost was taken for chance, and brought more parity for minutes.

## Three plainer designs

| | Lines saved | Cost |
| --- | --- | --- |
| One block of parity, and none beyond 160 pieces | 55 | A message of over 187 KB may wait for one repair. |
| One system call for each packet, and readers that do not hand sockets over | 190 | 2,400 links and 8,000 calls a second take 0.26 cores, not 0.21. Idle, 0.12 and not 0.035. |
| A timer for each connection | 60 | 0.01 cores more. |

`ffbaa82` is the last commit with the old three.

## The result

4,654 lines, which misses the aim. Nearly every rule that is left is needed by a test of a fault. What could still go is whole features: following a NAT, a second address of one coordinator, several coordinators on one link, or Reed-Solomon.
