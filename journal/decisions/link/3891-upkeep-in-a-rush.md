# 3891: holding upkeep back in a rush gains nothing

**The problem.** Upkeep takes 5 to 11 KB of a full slow link's 20 s, which is about what it [lacks after an upgrade](3711-a-successor-ran-out-of-share.md).
Its quota is long spent by then. It goes on because a starved message gets a packet every 3 s.

**The trial.** A background message of several packets counted as starved only after 20 s, unless such a message had been starved in the 20 s before. So it sat out a rush, and under steady load it went on as before. The code is in `ec30ca95`.

    treetop lab sim --stand-ins 24 --shape mixed,appeal=1.2 --cores 4 --memory-mb 8000 --counters 1000000 --rate 2100 \
      --backdate 3h --prelude 15m --seed SEED load,operators=400,analysts=40,rushes=2m,rush-at=50s,for=110s,stop=74s

An upgrade adds `--coordinators 2 --settle 30s` and `kill-coordinator=55s,coordinator-fault=upgrade`, and 1% away adds `faults=0.005,dead=0.005`.
Each cell is one run: the p99 and the worst wait in seconds, how many waited over 2.5 s, and the most KB up a slow link in 20 s. No answer was wrong or lacking.

| | Seed | Before | Held back |
| --- | --- | --- | --- |
| an upgrade | 770113 | 2.93; 3.5; 6; 128 | 2.42; 3.8; 5; 124 |
| | 990622 | 2.78; 3.2; 30; 115 | 3.02; 3.4; 33; 112 |
| | 415903 | 2.47; 3.2; 4; 115 | 2.60; 3.1; 5; 115 |
| 1% away | 770113 | 2.71; 3.5; 13; 143 | 2.73; 3.6; 13; 135 |
| | 990622 | 3.20; 3.6; 29; 150 | 3.18; 3.8; 25; 144 |
| | 415903 | 2.61; 2.8; 9; 124 | 2.59; 2.9; 7; 118 |

**We did not keep it.** It takes up to 8 KB off the fullest link, as expected, but the mean p99 only goes from 2.78 to 2.76 s, and the waits over 2.5 s from 91 to 88.
It also fails `TestSmallQuestionsStarveNoOtherCall`, where 5 KB of upkeep must pass within 30 s.

**What this does not show.** None of these runs had the p99 of 4.1 s that 3711 saw in an upgrade. They have 24 stand-ins, where the benchmark has 48. So the rule might still help a link that does run out.
