# 395. What the redesigns cost a question

Each question now begins with a read of the fleet's store, and commits its marks before it leaves. Each batch syncs a note. We feared that those would lengthen the waits.

`bae4d86b` and `94288cd3` ran in turn, on a virtual machine with 32 cores of an AMD EPYC. Each pair had a new seed:

    treetop lab bench --branches 80 --counters 5000000 --rate 3000 --seed SEED load,operators=400,analysts=40,rushes=2m,for=3m

| Seed | Questions | Refused: old, new | p99 of the rest, s | Median, s | Coordinator's cores | Branches' cores |
| --- | --- | --- | --- | --- | --- | --- |
| 270101 | 1,280 | 14, 11 | 14.0, 12.8 | 0.66, 0.66 | 0.38, 0.39 | 5.2, 5.3 |
| 270102 | 909 | 15, 18 | 14.5, 13.8 | 0.71, 0.67 | 0.33, 0.32 | 4.7, 4.2 |
| 270103 | 904 | 3, 6 | 16.1, 14.8 | 0.70, 0.68 | 0.36, 0.30 | 5.4, 4.1 |

Every answer was checked, and none was wrong. **We see no cost, and claim no gain.** The emulator kept time in no run: its p99 was 5.9 ms late, and 80 and 17 ms in the old build's last two.
A refusal is an infinite wait, so the new build's p99 over all questions is infinite on the second seed.

We had expected 8 to 9% refused and a p99 of 18 to 26 s, as `bae4d86b` gave earlier on other seeds. We did not look for the reason. Compare builds only on the same seeds.

This has a lone coordinator and 80 marks, so it says nothing of etcd or of 2,400. The mends that followed `94288cd3` are not in it.
