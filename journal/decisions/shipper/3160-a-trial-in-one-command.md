# 3160: a trial in one command

**The problem.** A first look at one log took a roster, an authority and three daemons, and then `treetop top` was empty, since a stock log has no cache status.

**The choice.** `treetop try` runs a real coordinator and a real branch in one process, in a temporary folder, and imports the logs. So its answers are the product's own, and the console needed only to rank by `bytes` where there is no `bytes_saved`.

- **Counters.** With the default ones, a stock log gives three tiles of "unknown" and a warning in every answer. So the trial's fleet has only the counters that each file's first requests give, and `bytes`.
- **Damaged lines.** The first real log that we tried, of 10,000 lines, has one that is cut short. Its gap made the whole table INCOMPLETE, with no row certain. Nobody can replay such a line, so the trial writes it off, and every answer names that.
- **Not chosen:** counting in a map, with no fleet. It would be quicker, but a second way to answer, with no console.

**Times,** on a crowded machine: 0.8 s for those 10,000 lines, and 18 s for a million over 14 days. Nearly all of the latter is the import's batch for every five minutes.
