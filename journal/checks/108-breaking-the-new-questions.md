# Breaking the new questions

**The problem.** `also`, `last`, `depth`, filters, histories and standing questions were believed to be done. They were tried as a user would: on lab fleets of
24 and 160 branches, on one branch of five million counters, and on a real nginx with its stock log and with ours. About 80 odd requests gave no 500. No exact answer was wrong
for the snapshots that it named. What was wrong was what some answers left unsaid.

| Found | Why | Now |
| --- | --- | --- |
| With `max_age`, a key whose loss had been accepted came back as `certain` | The proof checks a report's generation, but a kept answer is not proven again | It serves only while every branch has the generation that it was proven with |
| A history gave an exact 0 misses for the hours before the fleet was set up, and `last=7d` said nothing on a fleet that was a minute old | Coverage speaks of batches, and there were none | `late_start`, and `unknown` where no branch was counting |
| One absent branch took every hit ratio off the overview and out of Prometheus, so the guide's alert could not fire | A ratio needs bounds, and nothing bounds a branch in a window that has moved since it left. Among 2,400, one always has | `answered`: exact counters over the other branches |
| "Under 0.01% is uncounted", with one branch of 24 lacking 15 minutes of 17 | The estimate took the growth of all time for that of a window | A window grows at least in step with its length |
| The overview said "the ranking is proven" above two lists with no upper bounds | The banner spoke for one list | It says only who is missing |
| A standing `last=15m` saws up and down by a third | Its window is 15 to 20 minutes | `window_seconds`, to divide by |
| A history did not show `not_fed`, a key had no hit ratio, a kept answer's CSV was dated now, and there was no `--widen` | | Mended |

**`late_start` needs no clock and no byte.** A snapshot with `since_seq` 0 had no batch before the window. The time of each branch's first batch would say more, but would add
about five bytes to every reply. Treating such a branch as partly counted would take the hit ratio away from every new fleet, though its two counters cover the same requests.

**`answered` is a field of its own.** Loosening `hit_ratio` was simpler, but that field promises a ratio over every branch, and the check holds it to that. Dividing the lower bounds in the console
would be wrong whenever a missing branch's report has one counter and not the other. The proof already added up other counters, and now does so once more without the missing branches.
With three of 160 stopped, every row of 18 answers had it, in first-time questions too, and the first rows that were looked up agreed with `/v1/item`.

**Found in the store, and mended there.** At five million counters, seven grouped or filtered questions in turn overflowed the cache, so each familiar asking read the keys again, in 0.25 to 0.85 s.
Twenty first-time ones at once took the branch from 353 to 642 MB.

**Left as it is.**
- A missing branch counts at its newest report on the same keys, even if one on more keys is newer. So a row can be `certain` for the older snapshot, which the answer names, while the coordinator
  has seen a key pass it since. The newer report would leave most narrow questions with no certain row, and no simple rule tells the two cases apart.
- `widen` still refuses a time before all that is kept. Moving it to the beginning of all time could add years to the window.
