# 3732. A large branch's ceilings, when 39 first panels come at once

With a branch's own time cut ([3730](../store/3730-a-cold-dashboard.md)), the links set a cold dashboard's wait. In the simulation its panels take 2.5 s, and bring 50 KB of messages for a mean branch.
A slowest link carries about 15 KB of their values and ceilings, and as much again in headers and parity. But the last to answer were often links of a few hundred Kb/s.

[730](730-what-a-first-question-costs.md) lets a large branch send up to twice a mean one's ceilings, as far as its link has time. It has the most values too, which that time leaves out.

## Trials

    treetop lab sim --stand-ins 24 --shape mixed,appeal=1.2 --cores 4 --memory-mb 8000 --counters 1000000 --rate 2100 \
      --backdate 3h --prelude 15m --loading 90s --seed 990622 load,operators=400,analysts=40,rushes=2m,for=4m,stop=9s

Each ran once, by itself but for the last two.

| The 39 first panels | Mean, s | Over 2.5 s | With a second round | KB for a mean branch |
| --- | --- | --- | --- | --- |
| before | 2.45 | 20 | 5 | 50 |
| **no branch sends more ceilings than a mean one** | **2.12** | **4** | 5 | 49 |
| a large branch's own spare rate is divided by its size | 2.43 | 18 | 5 | 54 |
| no ceilings for chance in a window | 2.41 | 20 | 6 | 48 |
| α as if ceilings took 20 times as long | 2.14 | 5 | 6 | 47 |
| that, with none for chance and a tenth of the spare bytes | 2.22 | 9 | 10 | 45 |
| that α, and names from a reach of 0.6 | 2.30 | 5 | 2 | 55 |

The higher α gains as much, but is right only in a crowd, and a plan does not know how many others have just started. We took the first change.

| With a rush at 25 s, for 42 s | First panels' mean | p99 | Over 2.5 s | KB up the fullest slow link in 20 s |
| --- | --- | --- | --- | --- |
| 990622, on which it was chosen | 2.51 to 2.26 | 3.06 to 2.94 | 27 to 9 | 106 to 103 |
| 770113 | 1.68 to 1.58 | 2.33 to 2.28 | 2 to 2 | 105 to 104 |
| 690100 | 1.48 to 1.45 | 2.08 to 1.99 | 0 to 1 | 99 to 100 |
| 910351, drawn afterwards | 1.72 to 1.64 | 2.41 to 2.36 | 3 to 1 | 95 to 97 |

The gain is small where dashboards do not collide. Large first-time questions moved by up to 0.2 s, either way.

## Left

**The panels that take a second round are still over 2.5 s.** More names spare them that, but cost the rest as much. Planning is about 20 ms a first panel, spread over the search, the curves and the reads, and was left alone.
