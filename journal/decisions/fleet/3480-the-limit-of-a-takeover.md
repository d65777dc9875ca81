# 3480: the limit of a takeover

**The problem.** On a host of its own, the benchmark's rush with a kill at 55 s (`3b596eb6`, 2,400 stand-ins, seed 770113) had a p99 of 3.25, 3.92 and 3.83 s, with none refused or wrong. The emulator did not keep time in the last.
That meets 4 s. But the worst familiar small question took 3.2, 4.0 and 3.8 s, against a target of 2.

## The roofline

The slowest were asked at 53.5 to 53.8 s, with the dashboards' burst, and were about to end when the coordinator died.

| Part | Limit, s | Measured, s |
| --- | --- | --- |
| the time at the first coordinator, which is at most the wait without a fault | 1.3 | 1.3 to 1.8 |
| noticing | 0 after a kill; 0.55 after a freeze; 1.3 after a cut from the branches | a kill: under 0.3 |
| the farthest link's round trip | 0.6 | 0.6 |
| thirty questions' 4.5 KB on a link of 128 Kb/s | 0.3 | 0.7 to 1.7, with repairs, the cores and the stand-ins' work |

So **no design that asks again gives 2 s** to a question that has already waited 1.3: the limit is 2.2 s. Mirroring the replies as they come would not help either, since those that are missing are the farthest links'.
Only a branch that replied to both coordinators could do better, at twice the bytes. What does lower the limit is a shorter wait without a fault.

## What was lost beyond that

1. **A successor's first requests had no parity.** It was judged by what is spare of a standby's tenth. On one slow link a lost packet turned 0.76 s into 1.58, and among 2,400 links some packet is lost. Brief requests now get parity until the new part is known, and the same loss gives 0.89 s at worst.
   Beyond about 8 KB in that round trip the tenth's account still holds parity back, as the share demands.
2. **A coordinator that had stopped asking kept half of each link for 10 s,** if it had been heard with a question since the takeover. So it is after a thaw, and in an upgrade. Half the share means far less parity: in the upgrade, 42 of 74 rounds from 56 to 60 s ended with a repair, against 20 of 71 without a fault.
   It now gives way after 2 s. The cost is that the parts change more often between two coordinators that both ask now and then.

`lab sim` with the same rush, 2,400 stand-ins, `--settle 30s` and `stop=76s`. Each row is one run, and none had a refusal.

| The first coordinator is | Build | p99, s | Over 2.5 s | Worst familiar small in the rush, s |
| --- | --- | --- | --- | --- |
| left alone | before | 2.26 | 4 | 1.87 |
| killed | before | 3.11 | 20 | 3.05 |
| | with 1 | 2.85 | 13 | 2.46 |
| killed, and back 5 s later | before | 3.11 | 19 | |
| frozen for 10 s | before | 3.38 | 28 | 3.32 |
| | with 1 and 2 | 3.41 | 25 | 3.22 |
| upgraded, and then the other | before | 2.63 | 9 | 1.83 |
| | with 1 and 2 | 2.47 | 5 | 1.82 |

Real processes on a host of their own, with `59b83127`, which also has cheaper reads and fewer bytes. Each row is one run, with none refused or wrong.

| The first coordinator is | p99, s | Over 2.5 s | Worst familiar small in the rush, s; worst panel |
| --- | --- | --- | --- |
| killed | 3.53 | 42 | 3.1; 3.6 |
| frozen for 8 s | 3.69 | 56 | 3.8; 3.7 |
| upgraded, and then the other | **6.77** | 55 | 4.4; 6.8 |

So **the real runs show no gain yet:** the kill is within the range from before, and a repair on one link still ended its first round, at 2.0 s.

**The upgrade misses by 4 s, which the simulation does not show.** The hand-over at 55 s is in none of its slowest waits. Those were asked from 63.7 to 65 s, and waited up to 5.4 s for the share of a few links (`b2050`, `b1220`).
The cause is not traced, and no run from before says whether change 2 has a part in it. The suspects are what a new process costs a link that the rush has filled: its handshake, the account that it starts with, and a standby's own survey.

## Wrong guesses

- *The dead one's replies hold up the successor's.* With 36 KB of them queued on a slow link, a first call took no longer than with 12 KB.
- *A successor should be paced at nine tenths, and not a half.* That gains 0.13 s for a request of 3 KB, and nothing for 1.5 KB. Two that both ask would overfill the link.
- *Cold shorthand is dear.* A miss costs 20 or 30 bytes.

## Also checked

A lone coordinator that was stopped and started fetched 207 to 414 bytes for a top 100 of two real branches, and 2,053 with its files of bases removed.
`lab check` with three coordinators, tokens, and only the mirror's faults, kills, pauses and wipes kept every promise (seed 431043, 391 answers).
A cut from the branches has no case in the benchmark, so its waits are not measured.
