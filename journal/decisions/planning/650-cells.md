# Short fingerprints for low ceilings

## The problem

A ceiling took 12 to 17 bits, of which all but about three were its fingerprint. Ceilings were a seventh of a slowest link's way up on the everyday benchmark, and most of it on hard traffic.
A model without collisions had promised a quarter to two fifths off on hard traffic, and half on ordinary.

## The design

A ceiling up to a cap stands for a cell, of which there are 4 to 8 for each such ceiling. It takes about 6 bits. It is kept in the same list, under the cell's first fingerprint, so differences and memory are as before.
The search for peaks adds what cells spill by a table of rises, so a cell costs it two more additions.

| Other options, not built | Why not |
| --- | --- |
| expand each cell into whole ceilings at the coordinator | no change to the proof, but 30 to 4,000 times the memory |
| one width for all of a report's ceilings | each large item makes its whole cell survive |

## What went wrong

1. **We took the cells' noise for independent.** But an item that many hold is in the same cell at all of them. With caps of eight times the threshold, four of the plan's tests on crowds needed more rounds or bytes.
   So all caps together now add at most 0.7 of the slack. That, and not the coding, limits the gain.
2. **A missing branch's threshold can bring the cut down to 1.** Every fingerprint of every cell was then a peak, at over 20 s of a core for one question on 2,400 real branches. Such peaks are now limited, and the rest only raise the bound.
3. **Rounding caps down left hard traffic almost none,** since its thresholds are 0 to 2. The slowest links now round up until the room is used.
4. On two branches, one high cell made about 70 losers survive. A cap now also depends on how long its link's ceilings take, which left 2 to 9.

## What it gains

`treetop lab sim --branches 600 --shape SHAPE --seed 3 --loading 90s first,times=1,scope=all,by=requests`, which is one cold question. The last two rows also have [651](651-runners-up.md), which the middle row shows to be worth little here.

| KB of ceilings on a slowest link; the wait | `scattered` | `compound` |
| --- | --- | --- |
| `fa30eee2` | 29.6; 11.6 s | 46.0; 13.6 s |
| caps rounded down | 29.4; 11.8 s | 44.1; 13.6 s |
| **the slowest links round up** | **24.2; 8.8 s** | **36.0; 10.5 s** |

That is a fifth, so less than the model said. A mean branch sends only 3% less.
On ordinary traffic, for k = 1,000 on 40 branches, a slowest link's ceilings were 2.4 KB with cells and 3.6 without, and the mean wait 2.72 s against 2.77.
Each branch could have cells of its own shape, which would make the noise independent and allow far higher caps. The search would then lose its buckets, so we did not build it.
