# The first minute of a new fleet

This was not solved here. [Entry 145](145-upkeep-that-never-ran.md) has the cause, and a design that works.

## The problem

The benchmark starts the branches, loads them, and asks at once: 400 operators, and dashboards whose panels are all first-time. Three things then want the same slow links.

- Each branch [tests its link](../../../docs/internals/link.md) as it starts. That leaves a doubtful link little of its share for 20 s.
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

## At 2,400 branches

A hundred branches load in 3 s, and 2,400 on real hosts in 20. So there the first survey is of empty branches, and the next used to wait twice as long as that had taken.
At `7778304` the catalogue was last renewed after five minutes in one run and ten in another, and questions were lost for 160 s. We built the rough catalogue again, and ran it beside the plainest change, each on hosts of its own (seed 21, 1,778 questions).

| | Lost | When | Familiar small, worst |
| --- | --- | --- | --- |
| **no pause after a survey but 2 s** | **32** | the first 30 s | **1.6 s** |
| that, and a rough catalogue first (`95ab97e`) | 123 | the first minute, and again from 90 to 150 s | 32 s |

We think that the second loss is the thorough survey, which had been put off into the load. We did not trace it, and the two sets of hosts were not equally fast. The rough catalogue is removed for good.

The same runs showed a fault of our own making. A rule for memory had cut a lone asker to a quarter of it, so familiar questions waited up to 13 s with memory free. No simulation of 100 branches could show that.
It is mended, but in a rush familiar questions still take up to 16 s at this size, against 1.4 s on 160 branches. The first rush of that run was within 2 s. The second, a minute later, spent the share of many slow links, and replies of 60 bytes then waited 5 to 10 s. We have not found why the room kept for them did not hold.

## Restarts

A coordinator that restarts meets none of this. It has its catalogue on disk, and a branch tests its link only when its own process starts.
