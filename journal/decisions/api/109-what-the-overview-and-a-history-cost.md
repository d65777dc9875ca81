# The overview's hit ratio, what a history costs, and what screenshots showed

**The overview's hit ratio** divided the totals of two answers that could be 30 s apart, and was always marked as approximate. Only the last of these was built:

| Option | For | Against |
| --- | --- | --- |
| The totals of the `also` counters in every report | One snapshot | Every such question would keep a tally for each counter at each branch, where it now looks up a few names |
| One more question, with `depth=1` | One snapshot, and no new message | 0.96 s and 9 MB of a full-size branch, measured. With many hosts it gives only a range |
| **Compare the two answers' snapshots** | Costs the branches nothing | Not one snapshot by design |

Questions that leave together share their calls, and so mostly their snapshots. The overview now sends its panels together, and divides over the branches at which both answers
differ in at most 1% of their batches. If they name the same batches at every branch, the ratio is good to its last digit and has no mark. That was so in all three screenshots of whole fleets.

**A history sent its key once for each point.** It now sends the key's id. On 160 branches with the reference links, with 48 points:

| | Before | After |
| --- | --- | --- |
| A key of 80 bytes, twice | 1.09 and 1.16 s | 0.88 and 0.85 s |
| A key of 2,001 bytes | 14.4 s | 0.84 s |

**A lower price for lookups lost.** Of ten such histories at once, four to six get 429, since each point is priced as a small familiar question. Priced at its 48 bytes, all ten were answered in 4.8 s.
But forty were then all admitted, and seven had no answer after 90 s. An asker's jobs share calls only while they are urgent. After that each lookup has a call of its own, and
only 14 ended in a second. So the high price is nearer to the truth under load, and it stays. The change was two lines, and was not committed.

**A familiar question of each new kind waits as long as a plain one:** medians of 0.79 to 0.80 s, against 0.72 and 0.79 s, with twelve sent together on 160 branches. The exception is the first asking
after a window has stepped. Of six on 24 branches, all took one round, but three took 1.4 to 1.8 s.

**What the screenshots showed,** at 1,360 and 390 pixels, with exact, incomplete, empty and partly counted answers:
- With every counter in an incomplete answer, the key lost all but its last 16 characters, with no ellipsis. It read as another key. The key now has a least width, and the side column moves below.
- With one branch away, three of the overview's four columns said the same in every row: unbounded, unknown, unsure. Such columns are left out.
- On nginx's stock log three of four lists were empty. Directories are then ranked by requests, and empty lists come last.
- On a phone the form filled most of the first screen. Its rarer fields now show only if they are in use or asked for.
- The same sentence was said of three counters, and a key's branches showed 0 B for a counter that they do not count.
