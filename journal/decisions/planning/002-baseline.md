# The baseline: classic TPUT on 2,400 branches

The baseline is commit `713b698`. It is the first in which 2,400 branch processes under live updates gave
checked, exact answers. It has one plan: classic TPUT, with a uniform threshold ατ/m and whole keys.

## How it was measured

```
git worktree add ../baseline 713b698 && go build -C ../baseline -o "$PWD/old" ./cmd/treetop
treetop lab bench --binary ./old --shape mixed tput,by=bytes_saved,alpha=0.3/0.5/0.8/0.95 tput,by=requests
```

The nodes were the baseline's, and the lab was that of `77b7ee5`, whose links keep better time ([47](../lab/047-measuring.md)). The machine
had 32 cores (AMD EPYC, virtual) and ran nothing else. The fleet had reference links with 0.1% loss, seed 1, and day-old counters.
It was scaled down to about 100,000 counters and 100 updates a second at each branch. Questions were for the top 100 of the whole
fleet, one at a time.

**Each figure is one question.** All 22 answers were exact, took three rounds and passed the oracle. We repeated one, `shared` at α 0.5, twice on
a busier machine: 25.0 and 25.2 s.

## Waits, in seconds

| Shape | by bytes, α 0.3 | 0.5 | 0.8 | 0.95 | by requests, α 0.5 |
| --- | --- | --- | --- | --- | --- |
| `shared` | 38.7 | 23.7 | 16.3 | **13.7** | 28.0 |
| `mixed` | 87.0 | 59.0 | 38.3 | **33.9** | 84.7 |
| `drifting` | | 56.6 | | | |
| `buried` | | 88.4 | **67.8** † | 98.9 † | |
| `disjoint` | 126.8 | 92.6 | **69.1** | 99.6 † | 331.4 |
| `lopsided` | | 117.7 | 67.9 | **57.6** | |

Empty cells were not measured. † The emulator's slowest 1% of packets were 6 to 10 ms late, over its limit of 5.

On `flat`, TPUT ships nearly everything. We ran only 60 branches, on a busy machine: 571 s at α 0.5, with 9.4 MB on each slow link.
The slowest link sets that wait, so more branches would not shorten it.

## Wire bytes, both ways

The mean of the 128 Kb/s links in KB, and in brackets all links together in MB.

| Shape | by bytes, α 0.3 | 0.5 | 0.8 | 0.95 | by requests, α 0.5 |
| --- | --- | --- | --- | --- | --- |
| `shared` | 95 (233) | 54 (132) | 33 (81) | 29 (70) | 55 (136) |
| `mixed` | 281 (689) | 164 (404) | 100 (246) | 85 (208) | 186 (461) |
| `drifting` | | 165 (404) | | | |
| `buried` | | 305 (748) | 279 (675) | 883 (2,110) | |
| `disjoint` | 480 (1,180) | 307 (754) | 278 (675) | 883 (2,110) | 902 (2,210) |
| `lopsided` | | 213 (495) | 129 (302) | 111 (259) | |

## What it shows

- **Round 2 is the wait.** At α 0.5 it takes 88% to 97% of the time. Round 1 takes about 2 s.
- **The unlucky branch sets it, not the mean one.** On `mixed` a slow link carries 164 KB on average, which is 10 s. The question
  takes 59 s, because a uniform threshold asks the most of a busy branch, whatever its link. Smaller messages alone cannot mend that.
- **No α is best everywhere.** 0.95 wins where keys are shared. On `disjoint` and `buried` it lets so many items survive that round 3
  grows from 9 s to 47 s, the coordinator's own time from 0.4 s to 2.6 s, and its memory from 1.2 to 3.9 GB. Even the best α gains only 1.3 to 2 times over 0.5.
- **Requests are harder than bytes**: 3.6 times on `disjoint`. Heavy-tailed sizes raise the cut, and so the threshold.
- `buried` costs the same as `disjoint`. Its few shared keys do not help a uniform threshold.

Our arithmetic beforehand had promised 14.8, 45.3, 84.8 and 270.5 s for `shared`, `mixed`, `disjoint` and `disjoint` by requests,
all at α 0.5. The real waits are 1.1 to 1.6 times those. It left out loss, congestion control and CPU time, and drew another fleet.
It was right about the order of the shapes and about α.
