# 3781. A shorter manual for developers

The internals, the benchmarks and the promises had 37,800 words, and all docs are to fit 50,000. They now have about 24,300. `ba697339` has the longer text.

| Option | Verdict |
| --- | --- |
| Move the formats beside the code | No. It saves 7,000 words only on paper, and a reader needs them as much. |
| Shorten the promises | No. Each keeps its words and its number. |
| Drop what stands in a second place | Chosen. |

| Cut | Words | It stands in |
| --- | --- | --- |
| The scheduler's finer rules and constants | 1,700 | the comment beside each constant, the transcripts, and `decisions/scheduling` |
| Terms that one page uses, or none | 1,500 | that page |
| The plan's shortcuts, on which no step of the proof rests | 1,500 | `plan`, and `decisions/planning` |
| The link's pacing and tests | 1,100 | `link/protocol`, and `decisions/link` |
| Rare orders of losses and recoveries | 2,000 | `repair`, `fleetstate`, and the journal's bugs |
| The fields of messages | 600 | the `.proto` files |
| Flags, phases and targets of the lab | 3,300 | `--help`, and `lab/targets` |

A comparison of the store's JSON tags with `format.md` found four stored fields that it lacked: a baseline's `step`, a clock's `open`, and `may_overflow` and `lacks_keys`.
`fleet-state.md` had half of a paragraph that had moved to `format.md`.

## Figures that left the manual

One run each of `lab sim --cores 2 --loading 90s --settle 90s load,rushes=0s`, with 100,000 counters a branch. All answers were exact but in the last row, where 12% were refused.

| Fleet | First-time small, worst | A dashboard's first poll, worst |
| --- | --- | --- |
| `scattered`, 600 branches | 1.5 s | 3.8 s |
| `compound`, 600 branches | 1.7 s | 4.5 s |
| the same, from the coordinator's fifth second | 3.7 s | 21 s |
| `compound`, 2,400 branches, with 44 questions as both dashboards open | 27 s | 46 s |
