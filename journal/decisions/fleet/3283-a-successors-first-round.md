# 3283: a successor's first round

**The problem.** After a kill in a rush, the successor's first round took 2.5 to 3.3 s even for 100 bytes, nearly all of it "sending". We expected cold shorthand, or the dead one's replies.

**The cause** was the pacer. A standby sends at a tenth of a link's rate until the branch reports its new part. At 128 Kb/s each full packet then books 0.8 s, which the report did not take back.
Now a question leaves at the part that is due, which is a half, and a faster pace shrinks what is booked. The account still keeps to the old part, so the share holds.

A call of 3 KB each way, at 128 Kb/s and 600 ms, takes 1.0 s later on. As a successor's first, it took 2.24 s, and takes 1.12.

`lab sim` with the benchmark's rush, 16 models, a kill at 55 s and `stop=80s`. Each row is one run. "Familiar" is the worst such question from 53 to 62 s, large ones aside.

| Stand-ins, seed | Change | p99, s | Over 2.5 s | Familiar, s |
| --- | --- | --- | --- | --- |
| 300, 770113 | before | 3.71 | 38 | 3.68 |
| | **the pace** | **2.70** | **6** | **2.08** |
| | and nine tenths are due, in place of a half | 2.81 | 7 | 2.22 |
| | the pace, and the branch holds its replies to one that is displaced until that is heard | 2.71 | 11 | 2.61 |
| 240, 783217 | before; the pace | 3.19; 2.89 | 14; 7 | 3.19; 2.40 |
| 240, 690100 | before; the pace | 2.23; 2.04 | 4; 1 | 2.34; 1.86 |

Neither addition gained, and both were dropped. The first row still had the fault of the simulation that is told below, by which one answer counts as failed.

The simulation can now freeze and upgrade coordinators. With 240 stand-ins and seed 770113, none was refused or wrong:

| The first coordinator is | p99, s | Over 2.5 s | Familiar, s |
| --- | --- | --- | --- |
| left alone | 2.35 | 4 | 1.33 |
| upgraded, and then the other | 2.66 | 6 | 1.53 |
| killed, and back 10 s later | 3.07 | 7 | 2.34 |
| frozen for 10 s, which clients notice in 0.6 s | 3.30 | 21 | 2.83 |

What is left is the time that a question had spent at the first coordinator, and one round in which all of them share the links. So familiar ones still miss 2 s after a kill or a freeze.
The simulation notices a kill at once, and has no cost for forwarding.

Real processes with 120 stand-ins, on a host so busy that the emulator did not keep time, gave no wrong answer. A freeze had a p99 of 6.9 s, and an upgrade 6.8 s with 4 of 632 refused. There was no run without a fault to compare.

**A fault of the simulation.** With stand-ins, all coordinators had the process number 0, and so shared snapshots by the numbers of their pins. The judge rightly called up to 11 answers of a run stale.
