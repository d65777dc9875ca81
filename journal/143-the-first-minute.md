# The first minute of a new fleet

**This is not solved.** It is why the ordinary row misses its share of exact answers.

## The problem

The benchmark starts the branches, loads them, and asks at once: 400 operators, and dashboards whose panels are all first-time. Three things then want the same slow links.

- Each branch [tests its link](../docs/link.md) as it starts. That leaves a doubtful link little of its share for 20 s.
- The first survey begins when the branches connect, on counters that are half loaded, and its deep lists are sized by the roster. As background work it took 30 to 66 s, where `4c62676` took 5 on links with a fixed rate.
- Until it ends, a first-time question takes two rounds and several times the bytes.

Part of this is arithmetic. Four dashboards that open together send about 60 first-time panels of 3 KB. That is 180 KB, and a 128 Kb/s link's share is 160 KB in the 20 s of a budget. Some must be refused.

## What we tried

Each is 100 real branches on the reference links, on a busy machine, with `load,operators=400,rushes=0s,for=60s` and seeds 11 and 12. A question is *lost* if it was refused or incomplete.

| Design | Questions begin after | Lost, by seed | The most of any link |
| --- | --- | --- | --- |
| `4c62676` | 5 s | 276, 171 | 109%, 114% |
| no test at the start: believe the roster | 5 s | 136, 44 | 63%, 71% |
| no test, and a rough catalogue first | 5 s | 17, 51 | 70%, 76% |
| a rough catalogue first, as ordinary work (`550f462`) | 5 s | 26, 1 | |
| **as it is** | 5 s | 33 and 39 in two runs of seed 11 | 39% |
| a rough catalogue first | 15 s | 3, 2 | |
| short watches and surveys do not yield (`3b801f6`) | 15 s | 10, 0 | |
| **as it is** | 15 s | 4, 0 | |

The tests earn their place: without them links are overrun, and answers are lost for the whole minute. Neither change to the survey gained enough to pay for its rule, since in the first 20 s the links have no room for any survey. Both were removed.

A coordinator that restarts meets none of this. It has its catalogue on disk, and a branch tests its link only when its own process starts.
