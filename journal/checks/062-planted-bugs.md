# Can the check fail?

A check that has never failed shows little. There were three ways to make it fail on purpose.

| Option | Verdict |
| --- | --- |
| Switches in the product | No: they would ship. |
| Lies in a record | Kept as `TestJudge`. It takes a second, but tests only the judge, not whether a run would provoke the bug. |
| Edits to the source, built with `go build -overlay` | Kept behind `-planted`. It tests everything, and takes minutes for each bug. |

`go test ./internal/lab/check -run Planted -planted -timeout 1h`. Each run has 12 branches, at least 40 faults of the kinds that
matter, and 1,000 answers. The last column counts the violations of the promise aimed at, in the latest run of each.

| Planted bug | Promise | Violations |
| --- | --- | --- |
| recovers without the last entry of the log | `durable` | 125 |
| applies a resent batch again | `once` | 44,028 |
| names an old epoch after a restart | `one-snapshot` | 3,102 |
| reads rows that changed after the pin | `exact` | 186 |
| breaks ties the wrong way | `exact` | 360 |
| takes an unknown branch for an empty one | `bounds` | 65 |
| calls every bounded row certain | `certain` | 52 |
| forgets its views when it restarts | `stays-bounded` | 31 |
| leaves late branches off the list | `missing-listed` | 139 |
| lets a 300 ms old answer serve without `max_age` | `fresh` | 270 |
| keeps marks by `seq` alone | `behind` | 3, 18 and 51, with three seeds |
| forgets that a gap or a restore shows a loss | `behind` | 193 |
| serves a window that overlaps a replay | `windows` | 709 |
| marks the hour 300 ms late | `windows` | 7,326 |
| reads each snapshot a fourth time, and does not say so | `three-rounds` | 14 |
| greets every branch first, and does not say so | `three-rounds` | 6 |
| fails a question that loses a branch | `available` | 240 |
| never clears a debt | `recovers` | 1, which ends the run |

## Two plants that did not take

- **"Compares marks by `seq`" was found in one run of six.** We blamed the faults, and made them harder twice. The cause was the
  plant. It changed the comparison but not the merge, and a mark that is merged entry by entry has a larger sum than any branch
  that lacks something. So the product mended the bug by the next reply. With the merge planted too, three of the seeds that had
  missed it all found it. It is still the thinnest margin in the table.
- **"Acknowledges before it writes" never reached the judge as a lost batch.** The store saw that its log was out of step, and
  refused to start. The run failed, but as `recovers`.

The edits match the product's source by text, so they go stale. The test then says which to plant anew. Two did within an hour.
