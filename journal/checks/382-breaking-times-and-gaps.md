# Breaking times, gaps and imports

A check by someone who did not write them, on real processes. Answers were compared with the logs.

**Under load.** 23 branches, one for each case, most at about 2,700 lines a second, for five minutes, with hours of 6 and of 24 minutes. Each closed step,
an open window and all time were asked about once a second, on a machine with a load of about 100.
**Old logs.** 16 branches with a real hour, up to 40 days and 1.7 million lines each, and 187 windows at most of them.

## What broke, and was mended

| Case | What happened | The mend |
| --- | --- | --- |
| `import access.log.*`, then a shipper | Exact, with 232,756 requests for 117,556 | Each batch of an import says how far it reaches in each file, and a follower goes on from there. In a log with no such file, a gap replaces lines from the imported time. |
| A branch paused for 130 s | Queued reports passed for new. A step was exact and empty, and then five were incomplete for good | A report says when its shipper caught up. `not_fed` goes by the same time. |
| Two workers that flush every 5 s, and an outage | Four steps were incomplete for good | Lines may be a minute out of order across batches, as they could be within one. |
| A second log's earlier hours of an old day | Two hours were exact and wrong | Late lines are judged against every step, and not only the edges of their age. |
| A wiped branch, and its import again | Refused, so the lines were lost | A branch takes an import that it is owed. |
| A branch with late lines goes away (found by the check of the promises) | Lower bounds above the truth, unmarked | Such a report bounds no later question. |
| The first minute of an import, a first run or a restored branch | A large backlog, and no `not_fed` | A log's feed is behind until it has first caught up. |
| `accept-loss --gaps` with a branch down | It advised an empty folder | It says to wait for the branch. |
| Times with no zone, read as a backlog or imported across the end of summer time | Two hours in one: exact 0 and 720, for 360 and 360 | Such a line counts at the later moment, and is a stray at the earlier. A gap would have spoilt the totals too, and the order of lines proves nothing in a quiet log. |
| A stopped shipper of `bae4d86b` | Exact, short windows | Windows wait for it, and its backlog is misplaced over the time since it last caught up. |
| An import of one of the shipper's files, and of a joined copy of others | The copy's lines counted twice, exact | One known file no longer vouches for a file that starts in the imported time, or was read before the branch was reached. |

For the first, a rule by time alone was rejected: it would have left a gap over the whole imported month.

## What held

- Kills of either program across several steps, and at random; both off for a night; a paused, retired or quiet shipper; two shippers; a lost outbox.
- A healthy branch was exact at every look, also just after an edge.
- Zones that change, a line from the future, and one from 1970, which spoils only the window that has it. A download of 75 s through nginx.
- Imports that were killed five times, were repeated, or lost their branch three times; a first run on 40 days; a retention.
- Totals after a restore, a wipe, and an upgrade from `bae4d86b`.
- A gap, its acceptance and a new gap, in states, answers and standing questions. `max_age` can give an answer from before an acceptance.
- The recipes for an incident, a report and accepting gaps.

## What is left

- With two shippers, or one beside other updates, an outage of over a minute leaves its windows incomplete for good.
- So does a faithful replay, back to the backup, although its lines now have their own times.
- A shipper of `bae4d86b` counts its first run's old lines on arrival, as it did then.
- A follower counts again the last minute of an import, if its file starts in that minute and only a changed copy was imported. The next file would look the same.
- Not tried on real processes: a boot, a wrong clock, and the recipe for a dead machine beyond its invitation.

## The replaced tests

A second reader agrees that `TestAnImportMendsABranchThatHasLostIt` should keep the branch's note. Without it the design wants an acceptance. The test still demands `behind`, and then the exact totals.

Those of times and gaps are as strict as before. So are those of the HTTP interface, the console and rosters, with three exceptions.

- The test of caches that hide themselves asked only for `/debug/`, which the port now refuses to all. It again demands that Squid and nginx be known, now by their users.
- Tunnels are no longer known by name. That follows from dropping the search of /proc.
- The test of a relay uses a route of its own. A relay of the coordinator's own user can still change the roster, accept losses and revoke.
