# 471. Reads wait for the cores in the scheduler, where they can share

## The problem

At 2,400 branches on two cores, a simulated rush collapsed beside links that were a fifth full. A call costs about 250 µs with its 4.6 packets, so a round takes both cores for 0.3 s, and a read in a call costs 3 µs.
Reads shared calls only while they waited for the port, which is six times faster. So they queued for the cores one by one.

## How we measured

A run of 2,400 × 20,000 counters took seven minutes. So most runs had 120 branches, every cost × 20, and the port ÷ 20:

    treetop lab sim --branches 120 --counters 20000 --cores 2 --coordinator-port pps=5000,kbps=50000,queue=2000 --costs packet=360us,host=440us,call=1400us,... \
      idle,for=90s load,operators=400,analysts=40,rushes=2m,for=3m

Such small branches flatter the links, so this says something only of the cores. No answer was wrong in any run.

## Options

Each pause between calls is stretched by 1 + the wait for a core ÷ 5 ms. That needs no figure for the machine's speed. The wait counts for at most 0.1 s, so that a flood cannot stop the calls.

| Seed 1, 1,122 questions | Refused | p50, p90, p99 of the rest, s |
| --- | --- | --- |
| reads of any round and both priorities share, up to a quarter of 4.8 KB or of 0.15 s each; no stretch | 262 | 14.4, -, 33.7 |
| **and the stretch** | 7 | 1.6, 12.9, 23.4 |
| that, with the stretch left out of jobs' costs | 1 | 1.5, 18.4, 24.4 |
| that, with light jobs gathered for two stretched waves | 0 | 1.7, 10.9, 17.2 |
| that, with one ordinary call after each urgent one | 0 | 2.3, 9.1, 14.7 |
| the stretch, and **a read may take all the room** | 0 | 1.7, 6.1, 10.8 |
| and gathering | 0 | 1.8, 5.0, 9.4 |
| all the room, and **room for 0.5 s** | 0 | 1.8, 4.6, **8.0** |
| and gathering | 0 | 2.0, 4.6, 8.2 |
| all the room, and every waiting read leaves with the branch's first | 0 | 2.4, 6.2, 10.3 |

Gathering and the last row are in `e06a3a1c`. We expected the last to win, since nothing can starve. It makes each wave longer, and sends more calls.
Half a second would hold up a familiar read on an idle coordinator, so the room follows the stretched wave, from 4.8 KB.

## On other seeds

| Refused; p99 of the rest, s | Before | After |
| --- | --- | --- |
| 2 cores, seed 2, 960 questions | 275; 27.3 (and 292 left branches out) | 38; 14.8 |
| 2 cores, seed 3, 749 | 154; 22.7 (and 37) | 6; 14.6 |
| 8 cores, seed 2 | 1; 5.9 | 1; 4.8 |
| the same: familiar small questions in a rush, p99 | 1.09 | 1.74 |
| the everyday benchmark with `--loading 90s`, where the links decide, seed 4703, 995 | 0; 11.5 | 0; 11.4 |
| really 2,400 branches, 2 cores, seed 4702, 479 questions, the second row above | 139; 30.7 (and 126) | 107; 14.2 |

**Two cores are still far from 2.5 s,** and the seed that we tuned on flatters. What is left is mostly reads that cannot share, and wait behind waves of urgent ones.

## The time of a call

A profile of a real coordinator with 500 stand-ins, on a loaded machine, is flat. Of about 180 µs for a call, system calls take 17%, Go's scheduler 14%, decoding 10%, the mark 10%, encoding 5% and checking the report 5%.
Nothing there is worth more than a tenth, and one shared call spares all of it, so we changed none. The branch's time for a call was not profiled.
