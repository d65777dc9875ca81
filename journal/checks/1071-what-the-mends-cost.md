# 1071: What the mends cost on the everyday benchmark

`4b159d91` and `2501ef57` ran in turn, three times each, on 32 AMD EPYC cores that did nothing else. Each ran its own lab. Later mends are not covered.

    treetop lab bench --branches 80 --counters 5000000 --rate 3000 --seed 90107 load,operators=400,analysts=40,rushes=2m,for=3m

Each run answered all 907 questions, exactly and rightly.

| | `4b159d91` | `2501ef57` |
| --- | --- | --- |
| Median, s | 0.699, 0.702, 0.703 | 0.700, 0.705, 0.705 |
| p99, s | 2.29, 2.16, 2.43 | 2.46, 2.31, 2.39 |
| Slowest, s | 4.32, 4.34, 4.35 | 3.74, 3.89, 3.67 |
| The coordinator's cores | 0.33, 0.32, 0.31 | 0.32, 0.31, 0.32 |
| Its MB | 637, 452, 441 | 431, 466, 433 |
| Loading the branches, s | 138, 141, 130 | 145, 147, 147 |

Three runs cannot tell the p99's 4% from noise. Loading was slower in each pair, by about 6%; the cause was not traced.
