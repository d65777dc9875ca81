# 3880. Tiers of a roof

## The problem

With 1% away, 93% of small questions' rows should be certain for all time, and 76 to 85% were. [691](691-why-rows-are-in-doubt.md) has the cause: one roof, set by the branch's hottest key,
bounds every key in the minutes since its last outline. [3463](3463-roofs-by-earlier-totals.md) had a lead that nobody had measured.

## Options

    treetop lab sim --backdate 3h --branches B --counters C --seed S idle,for=10m load,operators=100,dashboards=0,rushes=0s,for=8m,dead=0.01,dying=5m

The last two fleets also have `windowed=0.3`. Cells are % of small questions' rows certain for all time, in one run each. So few branches die that the seeds differ widely, but a column's runs have the same deaths and questions.

| Option | 200 × 10,000, seed 388001, 270 answers | 100 × 200,000, seed 388002, 201 | 200 × 50,000, seed 388003, 260 | Code |
| --- | --- | --- | --- | --- |
| As it was | 70.6 | 75.6 | 92.4 | |
| Roofs by a key's earlier total, as in 3463 | 89.4 | 85.5 | | `1cde8f4d` |
| The meter's 16 fullest buckets as cells, and a lower roof for the rest | 66.3 | 76.4 | | `943188cc` |
| The same, as if each bucket were one item (not sound) | | 84.1 | | |
| **Roofs by what a key had in the step before** | **88.9** | **86.2** | **97.2** | taken |
| Roofs of 0 (not sound: the most that any roof can give) | | 87.2 | | |

**The lead works, but a store cannot supply it.** It needs a *lower* bound on a key's earlier total. A row's counter is an upper one: it keeps what came before the horizon, and what the slot's last key had.
A new key in a used slot would pass for an old hot one, and its gain would be under no tier. The simulation has no slots, and would never have shown that.

**Hot buckets lost rows.** They were built whole, with their tests, before a sound measurement was in. A cell may hold any number of items, so one hot bucket fills every place among the rivals, and its ceiling is rounded up besides.

## The decision

The meter finds its own lower bounds. Each bucket holds a majority vote in each step, and its leader has had at least its votes. In the next step the leader's gain is counted apart from the others' in its bucket.
A roof has ten **tiers** for each of the first two counters: the most that any key has gained, among those that may have had at most a half, a quarter, … of the highest vote. A key that led no bucket counts for every tier.

The coordinator bounds the question's keys in the step before, from its outline or else from that step's own lowered roof. The highest ceiling chooses the tier. The result is a plain roof, so the rest of the proof is as it was.
It serves windows too, which earlier totals would not. A key that is new and hot raises every tier for that step, and a branch's first step after a start has none.

| Also | Before | After |
| --- | --- | --- |
| large questions' rows certain, in the three fleets | 85.8, 27.0, 19.7% | 87.3, 61.0, 43.3% |
| `last=5m`, of only 8 and 2 answers | 24, 35% | 33, 63% |
| `last=15m` and `last=1h` | 91 to 100% | the same |
| a rush at a real coordinator of 2,400 stand-ins with 1% away, seed 388004, one run each: all time (410 answers) | 89.2% | 90.6% |
| there, `last=5m` (15), `last=15m` (99) and `last=1h` (10) | 13, 3, 0% | 13, 10, 29% |
| there, the p99 on a busy machine | 3.08 s | 3.07 s |
| the meter, for an update of two counters (`BenchmarkMeter`) | 7.5 ns | 29 ns |
| a branch's CPU for an update, in batches of 5,000 (`BenchmarkIntake`, 500,000 keys, three runs on a busy machine) | 901 to 988 ns | 1,044 to 1,159 ns |
| the same in batches of 500 | 3,179 to 3,294 ns | 3,009 to 3,496 ns |
| the meter's memory, at most | 128 KB | 512 KB |
| a recap | | about 55 bytes more |

The two programs of `BenchmarkIntake` also differed by a few other commits. No answer of these runs was wrong. **The aim is met on one seed of three.** On the second, not even roofs of 0 would meet it.
The rush gains far less than the simulations. Its branches die soon after the coordinator starts, perhaps before it has the outline that a tier needs, but we did not check that.
On 24 real branches, with steps of 15 s, drifting traffic and a fifth of them failing, 157 answers were checked and none was wrong.

Every answer waits for the heads to be saved, so a head is saved without tiers, in the bytes that it always had. After a kill, a branch keeps its tiers only if its whole record was saved at that very head.

## Wrong turns

The first two sets of runs measured the lab. Without `--backdate` the day's load is in the first step, and its roof has the hottest key's whole day. With it, the first live step's roof starts at a quarter of the load's.
The lead gained 0.2 points there, and was nearly dropped. Branches must not die until two steps have passed. Simulated figures of 691 may have some of this too.
