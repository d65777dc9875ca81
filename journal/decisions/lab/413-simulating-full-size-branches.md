# 413. Simulating full-size branches

Three minutes of the everyday benchmark (80 branches of 5M counters, 3,000 updates/s each) took half an hour to simulate. Smaller branches flatter every design, so nobody could try one.

## Where the time went

A profile of 16 branches of 1M counters at 600 updates/s, a twenty-fifth of the work, took 331 core-seconds. The real planner, reports and links were under a tenth of that.

- **70% was seeking.** Questions hold different snapshots, so a branch's counts went to and fro. Each step drew its batch again, and told every table of every row.
- Each table with a filter or a depth made the key of each such row. Keys were a third of the whole.
- The oracle drew the whole load four times, and made every key twice.

We had expected the first pass over each new view to be the cost. It was 11%.

## What changed

| Change | Why it works |
| --- | --- |
| A journal of the last 48 batches, sorted by directory | A seek copies cells. A table stays where it was read, and follows only its own directories. |
| Keys are sorted by *kind*: their directory, and which of some texts they have | A filter is tried once for each kind. A text that could match in a key's random digits still makes every key. |
| A cell is 4 bytes, not 16 | Bytes follow from requests and misses. Other values go in a list. |
| An index has 32 bits of each id, and the ranks by directory | A narrow prefix reads only its own keys. Whole ids are worked out for heads alone. |
| Any one item of the load can be drawn alone | The oracle looks keys up without a replay, and a history needs no counts of its own. |
| One pass fills the tables of all the counters that a read wants | `also` had cost a pass for each. |

Two things changed in the traffic for this. A loaded row's misses have a draw of their own, and a miss fetches a whole number of bytes. Requests and saved bytes are as before.

| Seed 1081, on a machine with a load of 40 to 75 on 32 threads | Core-seconds | Wall | Memory |
| --- | --- | --- | --- |
| before, as reported; we did not run it again | about 8,000 by the profile | 30 minutes | |
| all but the last row (`48511736`) | 823 | 162 s | 9.0 GB |
| and the last | 633 | 118 s | 8.9 GB |

We did not time the first five apart. **The aim was 240 core-seconds and a few GB, and it is missed.** What is left is flat: the oracle 186, first passes 145, load and index 127, reports 74, following the journal 57.
At 400 branches of 100,000 counters and no analysts there is no gain: 325 core-seconds before and 330 after, with 2.8 and 2.9 GB.

The old and the new tables gave the same 499 questions the same waits and bytes, to the nanosecond, with filters, groups, windows and faults. Seed 1081 has 154 refused, as it had. A test holds the tables against plain sums.

## What we did not build

- **Made-up ids for the tail,** which could be inverted and would need no index. Any key may be asked for, and the coordinator checks it against its id.
- **No cells for the load,** drawing them at each pass. A draw takes over ten times as long as a read.
- So **2,400 full-size branches are out of reach** of one machine of 125 GB: 14 bytes for each of 4.9 billion distinct keys and 4 for each of 12 billion counters are 117 GB, before any table.

## A seed did not repeat its run

Two runs of one build differed after 18 s. We suspected our workers, but the race detector found nothing and runs without workers differed too.
Three loops of the planner took the first so many entries of a map: a guess's new names, a refresh's keys, and tied subtotals of a list. They now go in order of id. The first and the last each caused a difference that we saw.
The answers were right either way, but near overload one such choice moved the median of a class from 2.6 to 3.7 s. **That is also the noise of any change:** compare several seeds.
