# 3550: Months, and the fleet's zone

**The problem.** On 10 January, December was refused: branches kept 37 midnights UTC and six of every 32nd. A day in Berlin a week back became 48 hours, and one in India was cut short (bug 1503).

**What is kept.** Sizes are from `format.md`, at five million keys.

| Option | Disk | Verdict |
| --- | --- | --- |
| A whole baseline at each of 430 midnights | 15 GB | No. |
| 15 starts of months in place of the six | 540 MB for 216 | Chosen, for top keys. |
| For other midnights, only the sums, in the manifest | about 20 KB of `state` | Chosen, for `traffic`. No file is read, and they follow corrections of the clock as baselines do. |
| Those sums from headquarters' store alone | none | No: they would not be exact or fresh, and an import would have none until they were fetched. |

The sums-only edges are a list apart from the baselines. Everything that reads a table assumes that an edge has a file, so only `OldTotals` may see them.
At first they were whole baselines of 176 bytes, in each copy of the manifest, and every baseline had sums. `TestWholeLives` found a store 3 KB over its 152 KB. They are now packed as differences.

**A change of zone.** The first idea was a plain setting. Then a change, or a typo, would make every earlier month a refused window, and the next retirement would delete them. So the settings keep the earlier zones, and a day stays in the zone in which it began: one calendar with no gap or overlap, the same on every node. Each baseline also names the zone that it was cut under, which saves the months if the settings are lost and made anew.
A zone that is set before anything is counted holds for the past too, or an import would go by UTC.

**Whose day is "today"?** The fleet's, also while its zone is UTC. Leaving dates in the user's zone would widen December to three months for a user in Berlin. Clock times stay the user's. Old times are widened only by the coordinator, since a client that rounds to an hour first moves a half-hour midnight into the day before.

**A wrong guess.** The first day of a new zone was found by moving on until its midnight followed the old zone's last. Kiritimati and Pago Pago are 25 hours apart, so that never ended; the property test hung. That one day now starts a step after the day before.

**Left undone.** Recaps and outlines still go by midnights UTC, since both ends would have to agree on the zone for each reply. So outside UTC nothing bounds a missing branch beyond 48 hours. Keeping both sets of midnights would not help, and would cost 1.3 GB.
