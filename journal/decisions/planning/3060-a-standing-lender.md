# 3060. A standing lender, and names by their place in it

## The problem

On a link of 128 Kb/s a first-time top 1,000 took 9 KB of names down, 4 more of units if it ranked by bytes, and 5.5 to 8 KB up. That is 0.6 s of round trip and 1 to 1.3 s of bytes.
Three such questions in one second, as seed 770113 has, cannot all end in 2.5 s. In a rush's fullest 20 s, names were 43 KB of a slow link's 113 KB down.

All figures are from `lab sim --stand-ins 48` with the benchmark's rush of 2,400 branches, seed 770113, up to 72 s. Each run was made once.

## The roofline

| On the worst link, idle | Bytes down; up | Least time | Before | Now |
| --- | --- | --- | --- | --- |
| a small k that the catalogue can guess | 0.7 KB; 0.6 | 0.68 s | 0.75 | 0.75 |
| a small k beyond its reach: two rounds | 0.6; 0.9 | 1.3 | 1.4 to 2.3 | 1.4 |
| top 1,000 of half the fleet, with a lender | 2.4; 1.0 | 0.81 | 1.8 | 0.94 to 1.4, in a rush |
| top 1,000 under a wide prefix | 7 to 11; 5 | 1.35 to 1.6 | 1.8 | 2.4, in a rush |
| top 1,000 under a narrow one: two rounds | 3.8; 2.5 | 1.6 | 3.0 | 2.15 |

A name cannot be much shorter by itself. To pick 3,000 of a million items with about one mistake takes 20 bits each, and we send 21 to 23. Only a list that both ends hold does better.

## Options

| | Evidence | Verdict |
| --- | --- | --- |
| **A standing view of the top 1,000** for the first two counters, as lender | The top 1,000 by bytes of half the fleet: 9.1 KB down and 7.7 up became 2.3 and 1.0. Of all keys: 8.7 and 5.5 became 0.6 and 0.6. | Taken |
| The same of the top 3,000 | 17 KB down and 14 to 19 up for each counter, and a second round. In the background one of them was not ready after 50 s, so it lent nothing. The p99 went from 10.9 to 9.2 s. | No |
| A dictionary of names alone, sent in idle time | Questions' prefixes follow Zipf's law over hundreds. We reckon that 24,000 names, or 80 KB, would cover half of a rush's 35 KB, and save nothing on the way up. | Not built |
| A lender for each wide prefix | The widest gets a fifth as many large questions as the view of all keys serves, at the same cost. | Not built |
| Fewer names for slow links than for fast ones | With the true totals, a top 1,000 needs 1,630 names, or 1,240 if the fast links name the rest. With margins that is a third less, for a second set of names in every guess. | Not built: next, if names matter again |
| Asking near, fast links first, and the rest with better names | It costs 0.35 s and saves about as much. | Not built |

## What was built

- **The lender** is a view like any other, which upkeep warms and refreshes. It is made only if ten times the standing top 100 would take 4 s of a slow link and a twelfth of the memory, and not on hard traffic.
  It costs a slow link 7 to 10 KB down and 5.5 up for each counter, once an hour, and then its refreshes. A first question for 200 items of all keys that comes before it is ready makes it, and so pays for 1,000.
- **`keep`** names the slots that stay. To keep 250 of 2,500 took a bit for each that went, and now takes about 5 for each that stays.
- **A window takes names from any view of its keys** (`names_only`), with their units and without their values. One dashboard's first poll went from 7.4 to 5.0 KB down. One that comes before the lender gains little.
- **Estimates are raised to match the lender's totals.** Near the catalogue's reach all estimates are a tenth to a third too low. That cancelled out while τ came from the same estimates. With the lender's τ it did not:
  on `drifting` (100 branches), 24 of 82 guesses needed a second round, where 12 of 83 had. With this and [3061](3061-which-names-and-how-long.md)'s care for a small k it was 20 of 81.
- A branch counts a borrowed base as used, so that it is not the first to be forgotten.

With 3061 and [3062](3062-lists-on-slow-links.md), the p99 went from 10.1 to 2.9 s, and the waits over 2.5 s from 24 to 10. [3063](3063-the-catalogue-and-third-rounds.md) took those to 2.4 s and 4.
The runs do not tell the waits' gain apart by change, but the bytes above are each change's own.

## Wrong guess

We expected ceilings to be a large question's main cost on the worst link. They are 2.5 KB. The way down, which looked idle on average, was the longer.
