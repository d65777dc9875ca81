# Old against new, on fixed links and on unkind ones

## The questions

Are plain questions any slower than they were? And do answers now stay exact behind real token buckets, with dashboards and rushes?
*Old* is `4c62676` and *new* is `7778304`.

- **On fixed links the small questions' medians are about the same, and the slowest questions are slower.** The worst large question was slower in all three pairs, once by 7.5 s.
- **On unkind links new is far better, and still misses its targets.** It answered 96.9 to 99.87% exactly, where old answered 19 to 31%. The target is 99.9%.
- All 6,686 answers, old and new, were checked, and none was wrong.

## How it was run

Old and new ran in turn, three times each, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else, though its host had other tenants. Each run has two fleets side by side,
of 160 real branches with 101,000 counters and 100 updates/s each. The new lab drives both builds. These are all the runs that were made.

```
for commit in 4c62676 7778304; do
	git worktree add ../$commit $commit
	(cd ../$commit && go build -o bin/treetop ./cmd/treetop)
done
for seed in 1441 1442 1443; do
	for commit in 4c62676 7778304; do
		bench="../7778304/bin/treetop lab bench --binary $PWD/../$commit/bin/treetop --branches 160 --settle 35s --seed $seed"
		$bench --links fixed --json fixed-$commit-$seed.json load,operators=400,rushes=0s,dashboards=0,for=160s &
		unshare -rn $bench --tbf --json unkind-$commit-$seed.json load,operators=400,rushes=80s,for=160s &
		wait
	done
done
```

A cell has the number asked, and then the median and the worst finite wait in seconds. `+3` is the number of infinite waits: refusals and incomplete answers. No question failed in any other way.
A question is familiar only once its view has been answered, so the same questions fall into different classes for old and new.

## Fixed links, operators alone

| Class | Old, 1441 | New, 1441 | Old, 1442 | New, 1442 | Old, 1443 | New, 1443 |
| --- | --- | --- | --- | --- | --- | --- |
| familiar, small | 293: 0.625/0.80 | 289: 0.628/1.93 | 237: 0.631/0.82 | 235: 0.635/0.77 | 255: 0.628/0.83 | 254: 0.630/0.85 |
| familiar, large | 27: 0.640/0.73 | 27: 0.645/10.81 | 31: 0.655/0.76 | 30: 0.657/1.40 | 22: 0.633/0.72 | 23: 0.634/1.33 |
| first-time, small | 73: 0.734/1.86 | 77: 0.875/3.10 | 74: 0.786/2.20 | 76: 0.783/2.15 | 80: 0.751/1.95 | 81: 0.716/2.19 |
| first-time, large | 13: 1.776/3.30 | 13: 2.071/9.49 | 13: 1.745/2.85 | 14: 1.378/3.60 | 5: 2.708/2.95 | 4: 2.486/3.75 |
| exact | 406 of 406 | 406 of 406 | 355 of 355 | 355 of 355 | 362 of 362 | 362 of 362 |
| wrong | 0 | 0 | 0 | 0 | 0 | 0 |
| the most of any link over 20 s | 30% | 46% | 31% | 30% | 32% | 29% |
| the coordinator's cores; MB | 0.22; 350 | 0.28; 538 | 0.32; 515 | 0.45; 525 | 0.32; 364 | 0.38; 499 |
| the emulator's lateness, p99 in ms | 0.9 | 0.7 | 2.5 | 5.0 | 1.1 | 1.1 |

The familiar medians are 1 to 5 ms longer, and the first-time medians go both ways. But "no slower" does not hold for the worst waits. The worst familiar large question took 0.6 s longer in two pairs,
which is one round trip of the worst link. With seed 1441 every class had a much longer worst wait, while the emulator kept time. The coordinator also takes a fifth to two fifths more processor time.

## Unkind links, with dashboards and rushes

These are the `reference` links. Linux's `tbf` sets the rates, except that policed links are emulated. All branches are up.

| Class | Old, 1441 | New, 1441 | Old, 1442 † | New, 1442 † | Old, 1443 | New, 1443 |
| --- | --- | --- | --- | --- | --- | --- |
| familiar, small | 162: 0.63/2.03+30 | 202: 0.61/0.64 | 139: 0.72/5.19+45 | 210: 0.62/1.24 | 143: 0.71/1.90+43 | 204: 0.61/1.22 |
| familiar, large | 19: ∞/0.64+13 | 24: 0.61/5.83 | 22: ∞/4.42+17 | 31: 0.62/1.96 | 16: ∞/2.07+14 | 16: 0.63/8.50 |
| first-time, small | 117: ∞/7.64+89 | 77: 1.22/6.03 | 132: ∞/2.68+122 | 61: 1.20/6.34 | 125: ∞/27.94+114 | 64: 1.33/12.74+8 |
| first-time, large | 12: ∞/22.04+11 | 7: 3.09/5.60 | 20: ∞/2.80+18 | 11: 1.29/10.02 | 9: ∞/–+9 | 9: ∞/19.66+6 |
| familiar panel | 39: ∞/2.13+30 | 69: 0.72/1.18 | 153: 1.60/3.21+73 | 157: 0.63/1.34 | 137: ∞/1.56+107 | 170: 0.63/0.66 |
| first-time panel | 46: ∞/5.34+45 | 16: 1.80/3.90 | 21: ∞/2.16+19 | 17: 1.72/2.90 | 55: ∞/1.79+53 | 22: 7.72/15.46+4 |
| rush: familiar, small | 279: ∞/2.62+190 | 323: 0.61/1.37 | 120: ∞/3.20+107 | 161: 0.62/1.35 | 252: ∞/1.31+222 | 322: 0.61/1.23 |
| rush: familiar, large | 23: ∞/0.56+20 | 30: 0.73/7.01 | 16: ∞/4.73+15 | 16: 0.80/2.84 | 25: ∞/–+25 | 22: 1.39/7.95 |
| rush: first-time, small | 169: ∞/3.89+163 | 125: 2.86/17.60+21 | 102: ∞/–+102 | 61: 2.11/8.23 | 179: ∞/12.17+168 | 109: 2.32/9.47 |
| rush: first-time, large | 25: ∞/27.80+19 | 18: 18.73/21.62+7 | 4: ∞/–+4 | 4: 10.94/14.20+1 | 13: ∞/0.51+12 | 16: 16.76/18.74+6 |
| rush: familiar panel | 1: ∞/–+1 | 1: 0.73/0.73 | 18: ∞/0.69+16 | 18: 0.65/1.20 | 40: ∞/0.82+36 | 46: 0.65/0.69 |
| rush: first-time panel | 16: ∞/–+16 | 16: 1.98/12.87 | none | none | 6: ∞/–+6 | none |
| asked | 908 | 908 | 747 | 747 | 1,000 | 1,000 |
| exact | 30.9% | 96.9% | 28.0% | 99.87% | 19.1% | 97.6% |
| refused | 303 | 28 | 181 | 1 | 347 | 10 |
| incomplete | 324 | 0 | 357 | 0 | 462 | 14 |
| wrong | 0 | 0 | 0 | 0 | 0 | 0 |
| the most of any link over 20 s | 127% | 46% | 101% | 46% | 124% | 46% |
| the coordinator's cores; MB | 0.38; 421 | 0.40; 787 | 0.52; 462 | 0.61; 525 | 0.62; 584 | 0.69; 657 |
| the emulator's lateness, p99 in ms | 1.1 | 0.9 | 14.1 | 10.0 | 1.8 | 1.2 |

† The emulator did not keep time, so these waits are too long by an unknown amount.

A link can show over 100% because a bucket lets a burst through, and bytes to a branch are counted even if `tbf` drops them.

The targets are for 2,400 branches, and the ordinary ones for runs without rushes, so this is only a guide:

| Target | New | |
| --- | --- | --- |
| no link carries over half of its rate | 46% each time | met |
| in a rush, familiar small ≤ 2 s | 1.37, 1.35 and 1.23 s | met |
| in a rush, all others ≤ 15 s | 21.6, 14.2 and 18.7 s, with 28, 1 and 6 infinite waits | missed |
| 99.9% exact | 96.9, 99.87 and 97.6% | missed |
| first-time small p99 ≤ 2.6 s | outside rushes, worst 6.0, 6.3 and 12.7 s of under 100 questions, and 8 infinite waits with seed 1443 | missed |
| large ≤ 6.1 s | outside rushes, 5.8, 10.0 and 19.7 s, and 6 infinite waits with seed 1443 | missed twice |
| familiar small p99 ≤ 0.91 s | outside rushes, worst 0.64, 1.24 and 1.22 s of about 200 questions | too few for a p99 |

## What this does not show

Only these summaries were kept, so the causes were not traced. The two to look at first are seed 1443 on unkind links, where 14 answers were incomplete with every branch up, and seed 1441 on fixed links.
Each run starts with a cold coordinator and is short, so [the first minute](../decisions/scheduling/143-the-first-minute.md) weighs heavily. Whether it explains either case is not known.
