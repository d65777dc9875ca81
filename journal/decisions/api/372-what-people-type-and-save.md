# What people type and save

**Problem.** Rosters with semicolons, capitals, emptied rows or UTF-16 were refused with no cause named. With `north` and `North` on a roster, or a misspelt region beside a real one, an exact answer left shops out.

| Question | Chosen | Not chosen, nor built |
| --- | --- | --- |
| Values that differ in case | They match alike, and a new roster takes the commonest spelling. | Refusing the roster would stop an upgraded coordinator from starting. |
| A value that no branch has | A new question is refused. | A check in the console alone leaves the same wrong answer to the command line. |
| Text that is not UTF-8 and has no mark | It is refused, and the cause named. | A guess at a code page changes labels and keys unseen. |
| `2.000` and `2,000` as a rate | Taken only where the separator of cells shows that the mark is no decimal point. | A wrong guess gives a link a thousand times its share. |
| Rows above the header | Skipped only if they have one cell. | A sheet that was sorted with its header would lose branches. |
| Many gaps | `accept-loss --gaps` calls the route for one branch, 64 at a time. | A route for many would need its own partial failures and audit entries. |

The refusal was first in `Roster.Select`. Views use that after the roster has changed, and tests of floods use unknown names to make many views, so it moved to where a question arrives.

**Cost,** on 32 busy cores. A roster of 2,400 rows parses in 8 ms. A batch of 800,000 lines took 448, 484 and 535 ms at `bae4d86b`, and 442, 550 and 520 ms with the decoder.
Accepting gaps at 100 branches on loopback took 0.11 s.
