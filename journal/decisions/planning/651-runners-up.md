# Runners-up, and what else a large question can do without

## The problem

We traced every read of the simulated everyday benchmark on seed 280102, whose p99 was 8.1 s. One large branch on a link of 128 Kb/s ran out of its allowance in the rush, and the nine slowest questions waited for it, or in the queue behind it.
A top 1,000 on ten branches took 63 KB of that link, where we put its keys and values at about 13. The branch had sent too few leaders for its own winners, so τ was a quarter too low.
Then 676 fingerprints survived, and the last round ordered 2,200 keys for them. More leaders would have cost 20 bytes each.

## What we changed

- **Runners-up** follow the leaders as a fingerprint and a value to within 3%, in 3 bytes. They give τ and better estimates. A slow link sends a third of its former leaders whole.
  Round 2 opens those that no list has an id for. The proof never sees them.
  Real short ids, with the witness checked once a key has come, would save the opening. But one lost holder would then void all other reports, so we did not build that.
- **Keys** are sorted, share their starts, and have their hexadecimal runs packed: 31 bytes for one of the lab's, not 37. Keys without such runs gain less. A key replaces its entry's id.
- **Fewer keys.** An order has a floor, so strangers' keys stay at home. A survivor's key is not asked of a branch that a later holder has made needless. A refresh takes half a second of a link.
- **α is lowered** by up to two steps while the names saved take longer than the ceilings added. A fleet whose ceilings already cost the coordinator 0.25 s never tries.
- **A link that has used its credit** gets less of the work that others could do.
- **One branch's view** gets its base in the background. Its second question took 1.7 s, and now 0.6 if the refresh has run.

## Each step

`treetop lab sim --counters 1000000 --rate 20 --loading 90s --read-times 0 first,k=1000,times=2,scope=all/prefix,gap=21s`, on seeds 11 and 12, which we tuned on. Mean seconds of 16 cold questions, with how many took three rounds. Each row adds to the one above.

| Branches | 1 | 2 | 8 | 40 |
| --- | --- | --- | --- | --- |
| `fa30eee2` | 3.59 | 5.47 (16) | 3.44 (16) | 3.04 (16) |
| cells, runners-up opened in round 3, no needless holders, no id beside a key | 3.56 | 4.66 (16) | 3.27 (16) | 2.91 (8) |
| shorter keys | 3.10 | 4.43 (16) | 3.28 (16) | 2.96 (8) |
| opened in round 2, and α by its cost | | 5.12 (16) | 3.36 (16) | 2.76 (2) |
| lower caps, floors, fewer runners-up, and few doubtful ones opened | | 4.71 (16) | 3.03 (11) | 2.78 (6) |
| fewer whole leaders on slow links | | 4.64 (16) | 2.99 (12) | 2.81 (8) |
| **as built** | **3.11** | **4.50** (16) | **3.02** (10) | **2.96** (12) |

The last rows give up rounds on idle links for bytes on the slowest, which is what a rush lacks. At 40 branches many third rounds fetch one key from a fast link, in 0.2 s.

| k = 10,000, seed 11: mean wait, and how many of 8 were not exact | 1 | 2 | 8 | 48 |
| --- | --- | --- | --- | --- |
| `fa30eee2` | 65 s, 4 | 60 s, 8 | 41 s, 2 | 17.3 s, 0 |
| now | 50 s, 0 | 47 s, 1 | 25 s, 0 | 16.8 s, 0 |

On one and two branches the slow link's way up is within 1.1 and 1.8 times its keys and values. On 8 and 48 it is still about four times the time that [481](481-sparing-the-slow-links.md#k--10000) gives for those.
Two branches also needed the scheduler to wait for a reply that is on schedule: without that, five were incomplete.

## The everyday benchmark

Simulated, with every answer checked, and none wrong or refused. Only the first three rows are free of others' changes to the link and the queue.

| Seed 280102 | p99, s | Worst |
| --- | --- | --- |
| `fa30eee2` | 8.14 | 23.4 |
| the first table up to its fifth row | 6.96 | 13.7 |
| fewer whole leaders on slow links | 5.39 | 12.7 |
| with the queue's headway between calls | 5.75 | 14.4 |
| a link without credit is spared, and refreshes are limited | 5.91 | 15.7 |
| **as built** | **4.74** | **12.4** |
| and a link may send 62% of its allowance at once, not 40% (not taken) | 4.69 | 12.1 |

**So this seed still misses 4 s.** Sparing the link took 12% off its messages in the rush, and the p99 did not move: it needs about all of its allowance even so.
The later steps cannot be told from the queue's own changes. The larger burst also fails the link's tests that no call starves. New seeds 650001 and 650002 gave 2.01 and 3.00 s, where `fa30eee2` had 2.20 on the first.

## What failed

- **Flat counts** became slower than at `c85110e1` on some fleets because a guess now needs 3k candidates, so they start from leaders. Guessing anyway where the histograms are flat (`d63f8cff`)
  changed six fleets of 8 branches by +0.2 to −0.6 s, and some second questions for the worse, so we removed it. On those six, `c85110e1` took 2.2 to 16.2 s, `fa30eee2` 2.8 to 8.8, and runners-up 2.0 to 7.7.
  Four of the six are 0.4 to 1.5 s slower than at `fa30eee2`. We could not find the fleet of [412](../../checks/412-breaking-the-short-messages.md).
- An unlimited lowering of α went to 0 on flat counts, and lengthened every ceiling.
- Weighing both ways of a link alike traded names for ceilings, and the way up is the busier.
