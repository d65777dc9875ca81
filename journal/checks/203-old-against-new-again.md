# Old against new, again

[Last time](144-old-against-new-on-unkind-links.md) plain questions had longer tails than at `4c62676`. They no longer do. Behind real token buckets new is far better than old, and still loses some questions in a rush.

*Old* is `4c62676` and *new* is `9b11e11`. They ran in turn, three times each, on an otherwise idle machine of 32 cores, with the commands of journal 144 but `--settle 20s`, `for=120s`, `rushes=120s` and seeds 2031 to 2033.
Each run has two fleets of 160 real branches side by side, and 400 operators. These are all the runs. No checked answer was wrong.

A cell has the median and the worst wait of the exact answers, in seconds. `+3` counts the questions that were refused or incomplete.

| Fixed links, operators alone | Old, 2031 | New | Old, 2032 | New | Old, 2033 | New |
| --- | --- | --- | --- | --- | --- | --- |
| familiar, small (about 215) | 0.627, 1.02 | 0.627, 0.79 | 0.627, 0.95 | 0.628, 0.80 | 0.627, 0.92 | 0.627, 0.84 |
| familiar, large (25) | 0.66, 6.2 | 0.66, 0.85 | 0.64, 1.7 | 0.64, 1.3 | 0.64, 1.2 | 0.65, 0.71 |
| first-time, small (60) | 0.74, 5.0 +1 | 0.69, 2.9 | 0.89, 2.9 | 0.70, 1.6 | 0.78, 2.1 | 0.68, 1.7 |
| first-time, large (4 to 8) | 1.9, 6.1 | 1.7, 3.2 | 3.4, 5.5 | 1.7, 2.6 | 2.1, 2.6 | 2.0, **2.8** |
| the most of any link | 42% | 25% | 33% | 27% | 33% | 27% |

| Linux's `tbf`, dashboards and a rush | Old, 2031 | New | Old, 2032 | New | Old, 2033 | New |
| --- | --- | --- | --- | --- | --- | --- |
| exact | 106 of 662 | 658 | 139 of 778 | 777 | 166 of 562 | **542** |
| familiar, small | 0.68, 1.8 +126 | 0.61, 1.3 | 0.67, 1.8 +63 | 0.61, 0.77 | 0.68, 1.7 +36 | 0.61, 0.63 |
| first-time, small | 0.95, 1.9 +65 | 0.68, 7.2 | 1.3, 2.6 +114 | 1.1, 10 +1 | 1.1, 1.4 +84 | 0.66, 5.3 +4 |
| familiar, small, in the rush | 0.66, 1.5 +116 | 0.61, 1.2 | 0.70, 0.92 +71 | 0.61, 1.2 | 0.78, 1.6 +68 | 0.61, 1.3 |
| first-time, small, in the rush | 1.1, 1.5 +65 | 1.7, 12 +4 | 1.2, 1.2 +104 | 1.3, 5.2 | 1.1, 1.1 +96 | 5.4, 13 +12 |
| first-time, large, in the rush | +8 | 11, 13 | +9 | 4.7, **21** | 3.9, 3.9 +13 | 10, 15 +4 |
| the most of any link | 113% | 46% | 109% | 46% | 115% | 46% |

All 25 questions that new lost were first-time ones. Four had an incomplete answer, all with seed 2031, and the rest had none. We did not trace them.
The rush of seed 2033 had 13 first-time large questions, where the others had five or six.
