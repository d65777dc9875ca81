# Breaking the packed reports, and what came with them

Someone who wrote none of it read the proof, the reports, the plan, the scheduler and most of the link, and then ran real fleets against a judge of their own.
**No answer was wrong, and no update was lost.** Four other defects were reproduced. Three are mended.

## What was found

| Defect | Measured | Now |
| --- | --- | --- |
| One question's long reply ran to its deadline, and that was held against a branch that had been answering all others. | 7 of another asker's 15 small questions lost the branch. It was first seen in a real fleet at 128 Kb/s. | It counts only if the branch answered nothing else meanwhile. |
| One certificate could raise the price of every question. It claimed a very slow link and sent long replies. In questions on its own small region it was the slowest link, and their cost set the fleet's price. | The price rose 500 times. 7 of 10 questions on *other* branches were not served. | A job on under 50 branches does not move the price of bytes, unless it is on the whole fleet. |
| Saved and coarsened reports were each charged for the names that they share. After a restart, views that bound missing branches would have been evicted early. | 50 reports of 120 KB counted for 920 KB. Coarsening made a report seem 8 times larger. | The names count once. |
| **A stranger can take a connection at its handshake.** It sends the coordinator a copy of the branch's hello, ahead of it, and relays what comes back. Later it passes on only short packets, so probes are answered and the connection never moves back. | A call was still open after 5 minutes, on a sound link. It can read and change nothing. | **Not mended here.** |

The stranger is stopped by two changes together, and by neither alone: every dial proves its address first, and a branch takes packets only from the address that it dialled.
The first costs each dial a round trip. The second breaks a relay that answers from another address. We expect a stranger who can forge the coordinator's address to win even so.

## What held

**Real fleets.** Six branches had 300 to 30,000 keys of up to 1,900 bytes, with values up to 2^50 − 1 and many ties. Four askers mixed k up to 10,000, prefixes, filters, groups, `also`, `last`, `max_age` and short waits.
Some runs killed branches and the coordinator, which then read its saved views. Some had 256 MB, or a roster of 128 to 512 Kb/s. A script summed the batches of each named snapshot, and checked every total, bound, `certain`, `also`,
the age of each snapshot and the rounds. Over 10,000 answers were all true.

**The two edits of [journal 110](../decisions/proof/110-the-proof-takes-nobodys-word.md),** each in three forms, in the same fleets with faults:

| Edit | What came of it |
| --- | --- |
| one fingerprint fewer is opened | a few answers are `over_budget` |
| one fewer is sent than was opened, by another opening or by changing the bytes | the pages are refused, and the answers are incomplete |
| the plan gives up on nobody; and also forgets when the question began; or puts a healthy branch in a missing one's place | 500, where an answer would have hidden a missing branch |

## What is left

- In a fleet of under 50 branches the slowest link rightly sets the cost of questions on the whole fleet. A rogue that claimed 8 Kb/s in a fleet of 20 had 27 of 60 such questions refused, and none of those on other branches.
- When large questions fill slow links, healthy branches are still `late` at the deadline. A list of 14 KB was not through after 20 s, probably because pages yield to every other question's messages.
- The link's restarts and silence, and the price of the cores, were only read. So were the plans for fleets of thousands: no fleet here had more than 200 branches, and no real one more than six.
