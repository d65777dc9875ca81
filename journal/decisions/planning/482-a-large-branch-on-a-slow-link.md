# The last round counts on the ceilings

## The problem

[A check](../../checks/412-breaking-the-short-messages.md) asked `c85110e1` and the new build the same simulated questions. With one large branch among a few small ones, the old build was exact where the new was incomplete, or four times slower.
[481](481-sparing-the-slow-links.md) had cut a slow link's leaders to 4k/(n+3). A branch that had all the winners then sent fewer than k, so τ came from the small branches: 426 where the truth was 3,963.
Nearly every item of the large branch survived that, and the last round fetched their keys. The old rule, 4k/n, had the same flaw from five branches up.

## Options

- **Assure τ by the ceilings.** A ceiling stands for an item of at least the level below its own. The last round opens only what survives the k-th largest of those and the known totals.
- **More than k leaders** from each branch of a fleet of up to four, and 4k/n again in larger ones.

`lab sim --read-times 0`, cold questions one at a time. The first set has 384, for k = 100 to 3,000 on 2 to 8 branches, mostly `lopsided`. The second has 432 on new seeds, for k = 10 to 2,000 on 2 to 16 branches of five shapes.
*Worse* counts those that `c85110e1` answered exactly, and that are now incomplete or take over 1.5 times as long and a second more.

| | Worse | Not exact | Mean wait, s |
| --- | --- | --- | --- |
| `c85110e1` | | 19, 15 | 11.5, 8.6 |
| before | 20, 13 | 16, 12 | 6.0, 4.3 |
| more leaders alone | 8, not run | 4 | 5.1 |
| the assured τ alone | 0, 4 | 4, 5 | 4.9, 3.7 |
| **both** | **0, 0** | **0, 2** | **4.7, 3.4** |

Under 400 operators on 2 and 8 branches, two seeds each, neither changed what was refused. More leaders raised one p99 from 2.6 to 3.0 s, and another from 12.1 to 12.4.

## What failed

- The assured τ first gained nothing. An opening always took the best 4k survivors as well, with their keys, in case its τ was too hopeful. An assured one needs no such margin.
- It then let a branch with false ceilings have the others listed as over budget. Such a branch must now list an item for each opened ceiling, as it must where stage 2 was skipped.

Not built: choosing the second round's thresholds by the histograms. That would spare the large branch most of its ceilings too, but a histogram is only a guide, and three rounds would rest on it.
