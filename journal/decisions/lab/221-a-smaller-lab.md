# A smaller lab

The lab had become a third of the code. These parts went, because something else does their work or their experiment is over. `963f43d` has them all.

| Removed | Why |
| --- | --- |
| `lab slice`, `lab bench --slices`, `--run`, `--etcd-at`, the oracle's ledgers and the feed's audit | [One way to run on many hosts](220-a-thousand-hosts.md) replaces them. The phases that ask one question at a time now run on one host only. |
| `scripts/bench-suite` | It ran the first design's cases, without dashboards or rushes. `lab targets` runs the present ones, and `lab search` looks for others. |
| The plots of bytes and of growth, and their CSV files | They drew the first design's results. The pictures stay. `treetop-plot` now reads a run's own report. |
| `--unshaped`, but in `lab compare` | It served [one comparison with real shaping](070-emulator-against-real-links.md). |

We kept `--tbf`, which is the only check of the emulator against something that we did not write, and `lab compare`, which the first results quote.
