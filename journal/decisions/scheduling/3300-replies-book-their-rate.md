# 3300. A reply books the port at its link's rate

## The problem

Large questions waited 5 to 9 s for "port or headway" at 9,600 branches, and 2 s in a model of 2,400. We logged the port second by second in [3101](3101-what-the-scheduler-adds.md)'s model.
In the rush's worst three seconds it was booked for 0.65 of its time, and really carried 0.2 to 0.47. For 0.2 to 0.36 it stood idle while reads waited. A round that needed 0.2 s of it took 2.7 s to leave.

A reply was booked whole in the 10 ms in which it began, though its link takes up to a second over it. So a few replies filled a slot, the round's next reads found theirs full, and all later jobs waited behind that round. Slow links, which set a round's time and take next to nothing of the port, waited behind other rounds' fast ones.

## What was done

- A reply books each slot that it spans, after the long replies that its link already has. What a slot has no room for spills into the next.
- The pause after a call is for the way out alone.
- A link that is slower than an even share of the port never waits for slots.
- A read minds only its own priority's bookings and the more urgent ones', as links do.
- A round that finds no room holds up no other. Later jobs may then fill only half of a slot, so the queue's order still tells.

Each figure is of one run, up to 70 s for the model of 2,400 branches and 80 s for that of 9,600. The second has 96 branches, ten cores, `pps=3000,kbps=38400,queue=60`, and a hundred times the costs for each branch. No answer was wrong.

| Before; after | p99, s | Over 2.5 s | The slowest large first-time question in the rush | Packets that the port dropped on the way in |
| --- | --- | --- | --- | --- |
| 2,400, seed 770113 | 2.65; 2.51 | 9; 6 | 4.9; 4.2 | 0; 0 |
| 2,400, 783217 | 2.61; 2.61 | 4; 4 | 3.3; 3.3 | 0; 0 |
| 2,400, 690100 | 2.33; 2.05 | 4; 0 | 2.6; 2.1 | 47; 0 |
| 9,600, 770113 | 4.81; 3.62 | 33; 24 | 9.6; 7.1 | 82; 433 of 81,000 |
| 9,600, 783217 | 3.93; 2.54 | 14; 5 | 7.6; 4.0 | 312; 408 |
| 1,200 stand-ins with half of the port and cores, 770113 | 2.24; 2.14 | 1; 1 | 2.3; 2.1 | 0; 0 |

The costs: a line that carries just what is planned drops more. Reads that wait less share fewer calls, which makes up to 4% more packets in and 7% out. A familiar dashboard in the rush of 9,600 took 1.63 s at the median, where it took 1.46.

## Real rushes

These are pairs side by side, of 600 stand-ins with a quarter of the port, but for the first, which had 1,200 and half. No answer was wrong.

| Without; with | The emulator's lateness at p99, ms | p99, s | Over 2.5 s |
| --- | --- | --- | --- |
| 770113, with [3301](3301-fewer-calls-and-other-cuts.md)'s longer holds too | 95 | 16.7; 33.0 | 241; 332 |
| 770113 | 40; 57 | 9.0; 9.4 | 233; 258 |
| 770113 | 48 | 11.9; 25.6 | 247; 393 |
| 770113, after false falls of a link's rate were mended | 17; 20 | 3.99; 3.22 | 100; 31 |
| 783217, after that | 2.5 | 2.07; 2.17 | 1; 3 |

So real runs do not yet confirm the gain. In the two worst, one link stalled on its share, which we take for a false fall but did not show to be one.
Only the last pair kept time. In it a top 1,000 asked 4 s after the start took 4.3 s and not 2.4, since one slow link took 2.7 s to send. Slow links now get upkeep's calls at once, which may be the cause.

## The steps, on seed 770113

| 2,400 branches | p99 | Over 2.5 s | The slowest large; the slowest first-time panel |
| --- | --- | --- | --- |
| before | 2.65 | 9 | 4.9; 2.7 |
| replies are spread over their slots | 2.81 | 11 | 5.0; 2.8 |
| and later jobs go on, with the cores' pause beside the port's | 3.53 | 18 | 4.7; 3.5 |
| and the pause is for the way out | 3.33 | 15 | 4.0; 3.4 |
| and questions ignore upkeep's bookings, and slow links go at once | 2.81 | 12 | 4.0; 2.9 |
| and slots may fill whole, more links count as slow, and the two pauses add up again | 2.66 | 7 | 4.0; 2.8 |
| **and a link's long replies follow one another, with bookings by priority** | **2.51** | **6** | 4.2; 2.5 |
| that, but later jobs may fill whole slots | 2.59 | 8 | 4.1; 2.7 |

We had guessed that spreading would do by itself. It made things worse: a slow link needs room in a hundred slots at once and never found it, a survey's bookings held up questions, and a dashboard's seventeen replies were each booked at the whole rate of one link.
With whole slots for later jobs the model of 9,600 was better, 3.48 with 5.5 s for the slowest. But it dropped 625 packets, and an earlier job's near branches could wait without limit.

Giving the oldest round every other burst still helps a little beside this: a p99 of 2.50 against 2.59, and at 9,600 the slowest in 6.3 s against 7.0.
