# 3551: Headquarters stores the totals

**The problem.** A dead disk took a shop's history, even totals that headquarters had read seconds before, and a backup takes 2.2 hours of a slow link.

| Choice | Chosen | Against the other |
| --- | --- | --- |
| The store | bbolt, which the module already has, with a checksum in each value | Pebble needs a folder and compactions, for about 200 writes a day. etcd is too small. |
| A record | one for each period, with all branches, in zstd: 1.1 GB a year at 2,400 (`BenchmarkAMonthOf2400Branches`, random values) | One for each branch and hour is 21 million keys a year. Not built. |
| Periods | hours, days and months, each asked for by itself | Hours alone do not tile a day in India, cannot be fetched after 48 hours, and make a month 744 reads: 1.3 s on a host with a load of 200, which is now only the worst case. |
| Fetching | ordinary questions, only while no other is under way | A new kind of upkeep in the scheduler would need its own handling of the roster, closures and losses. |
| Late lines and replays | ask again when a period's age has doubled (about 180 questions a day, of some 400 bytes a link), and at once after a branch was behind or tells of a gap | A list of changes from each branch is a new message, and new state to lose. |
| The standby | each coordinator merges every other's records by checksum | A stream from the active one fails when the one with the empty disk becomes active. |

**Which entry wins.** The newer, unless it has less and is in doubt. A replaced disk answers an old window with 0 and no batch before it, so such an entry is never trusted to lower one.

**The report asks the branches first.** The store alone would be faster, but could not know of a line that came late since. The totals take one round. The objects take two or three and a scan at each branch, so those are taken from the store when its traffic equals the fresh totals, and are then called `stored` and never `exact`.

**Left undone.** Objects are stored for the whole fleet and one counter, so a region's report cannot fill them in. `traffic` and `history` do not use the store.
