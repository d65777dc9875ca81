# 784. Ten thousand branches

**With the reference fleet's 400 operators, 10,000 branches miss the target.** Two cores cannot carry them, and eight are not shown to. No answer was wrong.

| One run each | Coordinator | Asked | Refused | Median, s | p99, s | Cores; memory |
| --- | --- | --- | --- | --- | --- | --- |
| simulated: 10,000 × 10,000 counters; 90 s from cold, with a rush | 8 cores | 521 | 0 | 2.6 | 19 | 2.8; 4.4 GB in the scheduler |
| 9,600 [stand-ins](../decisions/lab/780-stand-ins.md) with full-size reports; 90 s from cold, no rush | real, 2 cores | 517 | 198 | ∞ | ∞ | 1.6; 7.1 GB |
| the same with the final build and seed 784002, but the questions of 120 operators alone | real, 2 cores | 59 | 0 | 1.8 | 5.5 at worst | 1.1; 6.8 GB |

    treetop lab sim --branches 10000 --counters 10000 --rate 20 --cores 8 --seed 784001 --loading 30s load,operators=400,analysts=40,rushes=24h,rush-at=50s,for=90s

The second row had `89559bb0` and seed 690100, and the simulation a build a few commits later. Neither is the final one. The simulation took 69 core-minutes and 32 GB.
A stand-in needs two sockets and the machine allowed a process 20,000, which is why there were not 10,000. Their own process was up to 12 s late in the second row and 0.8 s in the third, so their waits are not the coordinator's alone.

## What limits it next

1. **Work for each call and packet.** In the simulation, calls, packets and the fixed part of each read take 2.2 of the 2.8 cores, even with small reports. On two real cores the links took 35%, and saving the marks 7%.
2. **The port.** It took in 47,000 packets a second, and 110,000 in the busiest. A coordinator plans for 100,000 unless it is told otherwise.
3. **Memory for jobs.** It reached 3.3 GB. First-time panels waited up to 25 s; we did not find out whether for that or for the port.
4. **The slowest of more links.** [A rush fills them at 2,400 already](783-the-whole-fleet-again.md), and small branches hide that.

One more run, of `81d624b2` with 9,600 stand-ins and two cores, **never had all of them connected.** It reached 9,575, fell to 416, and had 6,721 when the lab gave up.
The machine's load was near 400, and the coordinator used 0.8 of a core. We do not know whether it or the stand-ins fell behind. In the third row, at a load of 60 to 160, all were connected within 45 s.

## The costs

The simulation's default costs were several builds old. They are now shares of the 259 s that a real coordinator (`169161f5`) took for about 830,000 calls and 7M packets at full size.
We estimated its reads at 3.2M, and took the bytes and numbers of a read from a simulation. So the sum is measured, and its parts are not.
The simulation's own tests keep the old costs, under which their seeds were chosen.
