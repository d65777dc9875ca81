# 3812: What a report waited for

**The problem.** A month's report had taken up to 5.9 s just after 1% of 2,400 shops had died. The limit is 2.5 s.

**How it was measured.** `lab bench --stand-ins 8 --counters 50000 --cores 4` with idle phases, on a host with a load of 15 to 95, and reports with `compare=1y`. With an empty store they took 0.8 to 1.1 s, and 2.15 s as links were cut. So the store was filled with every hour of both months, less a fifth of the shops in the earlier one.

| It waited for | The change | Its gain |
| --- | --- | --- |
| The objects, which were asked for only once the totals had shown the stored ones to lack traffic. They always do in a fleet that always has some shop away. | They are asked for at once if the stored totals show that already. | about 0.65 s, by the difference between the two tables below |
| The 31 days, which were read after the last reply, and again for their objects | They are read once, while the branches answer. | about 0.15 s, with all shops up |
| All 744 hours, for a shop that is away and has no entry, as one that is under a year old | Four days are read at once. | 0.66 → 0.20 s in `BenchmarkAMonthOf2400Branches` |
| The silence of a link that has just been cut, which takes two round trips and 1.5 s to be evidence | None. A shorter wait would leave out healthy shops. | |

| With no objects stored | Before | After |
| --- | --- | --- |
| All up, but for the first report | 0.9 to 1.3 s | 0.8 to 1.2 s |
| As 1% are cut off, killed, paused | 2.67, 2.31, 2.56 s | 2.35, 2.40, 1.75 s |

| With stored objects that lack 1% | Before | After |
| --- | --- | --- |
| All up | 1.6 to 2.4 s | 0.8 to 0.9 s |
| As 1% are cut off, killed, paused | 3.15, 2.92, 2.82 s | 2.29, 1.97, 1.93 s |
| The next three after each | 1.6 to 1.9 s | 0.9 to 1.1 s |

The 5.9 s was not seen again. The silence alone can take 2.7 s on the longest links, so the one report that meets it can still miss. Stand-ins do not scan a month as a real branch does.

**Bytes served.** A stored entry now has that as a bit beside its flaws, so the note counts the shops that are away. No release has the file.

**The two other limits.** `TestTotalsAndObjectsAreFetchedWithinAFiftiethOfTheSlowestLink` counts all that a link of 256 Kb/s carries while hours, a day, a month and their objects are fetched: 1.3% up and 0.8% down.
The size had been measured with each record written once. Written again whenever its age doubles, a year at 2,400 branches still takes 1.11 GB, or 1.29 GB with eight counters.
