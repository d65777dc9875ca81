# Lines at their own times, and gaps

**The problem.** Windows went by a batch's arrival. After a five-minute outage of a shipper, that window said 76 requests, exact, where the log had 2,765.
A first run put a month of old logs in the last five minutes. And a loss that the shipper admitted left answers exact.

Only the last of these was built. The others fail for reasons that need no measuring.

| Design | Why it lost |
| --- | --- |
| Add late lines to old baselines | A window would no longer be the batches `since_seq` + 1 to `seq`, and files that never change would have to. |
| Close a step only when every shipper has passed it | Another producer's batches would wait for a stopped shipper, or go into the wrong step. |
| Count on arrival, and mark what was late | Sound, but each ordinary outage would spoil its windows for good, and there could be no import. |
| Stamp a batch with its lines' time in place of its arrival | The timeline and ageing read that stamp, so a line from 1970 could have keys forgotten. |
| **Keep the arrival, and cut baselines so many seconds before it** | Two producers at one branch still cannot both be placed. Those lines are marked. |

Keeping a place as a distance from an arrival means that every rule about doubtful clocks applies to it unchanged. One rule is new: a correction of the clock may widen a place, and never narrow it.

**Wrong first ideas.**

- Empty batches counted on arrival. A shipper sends one at each start, which would have blocked every backlog. A log's empty batches are now not placed at all.
- "Caught up" was taken to mean now. It means at some time since the last report, and a pause may lie between. The branch takes the earlier report's time.
- The time was to go in an event before the batch. A crash can keep an event without its batch, so it is in the batch's own entry.
- An idle branch could place any old line. A log in the wrong time zone would then be placed five hours ago for ever, with the last five minutes exact and empty. So a line from before the shipper's last catching up is marked.

**A window that has lines from before it** could refuse, or answer with them. Its lower bounds are then true of its batches, and too high for its time. We kept the counts: one line with a wrong time would
otherwise take a branch out of `last=7d` for a week. The answer is incomplete, no row is certain, and the detail says so.

**An open window under a stopped shipper** stays exact, with `not_fed`, if the shipper has passed its start. Its counts are true but old, like those of a question without a window.

**On the wire** all three faults are values of the byte that already bounds a full branch's unnamed traffic. So saved reports, roofs, lookups and the proof needed no change, and a sound branch sends no more.

**Checked** by a model of two shippers and a plain producer under stalls, gaps, restarts, boots and pauses: 600 histories of 120 turns, with no wrong window. With one shipper and only outages, every window ended whole.

**Import** cuts batches only at edges that can still be asked for, so a month takes about a hundred baselines and not 8,640. It costs 3.5 µs of CPU a line, of which the parser has 58% and adding to the batch 15%.
Parsing one file on several cores was not tried: a parser carries what it has learned from line to line, and a shop imports once.
