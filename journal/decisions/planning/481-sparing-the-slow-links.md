# Leaders, ceilings and keys: sparing the slow links

## The problem

We traced every question of the everyday benchmark on a slowest link, by round and field. Of 504 KB of messages up, these were waste:

- Under a prefix that the catalogue took for narrow, each branch listed up to 0.3 s of items. Mostly it had a few more, so 3.4 KB bought nothing, and a second round followed.
- A guess from barely k candidates underrated τ two to seven times. It cost three times the ceilings, and a second round as well.
- A narrow view whose reports were lists had no bases, and a rule had it list everything again. Each familiar question then sent 2,307 names.
- The keys that went along with a second round were those of the first 2k names *by id*, since the list had been sorted in place. So many questions took a third round for keys.
- Every link had the same time for ceilings, though values and headers already take most of a slow one.

## What we changed, and what each step gained

`treetop lab sim --branches 80 --counters 1000000 --rate 200 --seed 1 load,operators=400,analysts=40,rushes=2m,for=3m`. KB on a slowest link; each row adds to the one above.

| | Ceilings | Leaders | Keys | Lists | Names | Refused |
| --- | --- | --- | --- | --- | --- | --- |
| before | 104 | 61 | 37 | 19 | 162 | 23 |
| the five above | 47 | 50 | 24 | 11 | 200 | 1 |
| [short names](480-short-names.md) | 46 | 50 | 23 | 9 | 84 | 3 |
| the fastest links list down to 24 k | 44 | 50 | 22 | 1 | 84 | 2 |

We did not switch the five one by one. The trace separates them: guesses' ceilings fell from 76 to 24 KB, and familiar questions' lists and keys from 12 to 0.
Names rose, since more questions now take two rounds. All links together carry a fifth more.

**Keys are deflated.** A thousand of the lab's take 37 bytes each, not 82. They may inflate only fourfold, so that a reply's length still bounds its memory.

**One branch's leaders are the answer.** A `where` that left one slow branch cost 21 KB for a top 100: leaders, then names, ceilings and 173 keys. It now takes one round of 4.5 KB.
With those two, and keys only for likely winners from slow links, a full-size run's keys fell from about 30 KB to 13.

**Third rounds.** What survived a second round was nearly always an item that all hold, estimated from three to five lists at 0.3 to 0.5 of its total. Such items are now named from a reach of 0.55, not 0.9.
Of 16 cold small questions 5 then took a third round, not 8, for 18% more names. Of 32 large ones 17 did, not 18: one miss among thousands is enough, and lists three times as deep did not help.

## The result

`lab sim --branches 80 --counters 5000000 --rate 3000 --loading 90s`, with the same load. None was refused or wrong in these runs. The later ones have other changes too, so only the first shows these alone.

| | Seed | p99, s |
| --- | --- | --- |
| the first table's four steps, on the link and queue of `c85110e1` ([414](../lab/414-the-simulation-against-real-runs.md) has that alone) | 1 | 4.3 |
| with deflated keys, one branch's leaders, and the link's first changes | 1 | 2.3 |
| with shorthand and the new queue | 4807 | 2.5 |

A run of 80 × 500,000 with seed 3, before the new queue, still had 13 s and 7 refusals: several large first-time questions came within seconds.
Fleets of 2 to 8 under the same 400 operators refused 3 to 9%. Their slow link carries 640 to 770 KB, most of it keys and leaders' ids.
At 2,400 × 30,000 with `--cores 2`, also before the new queue, half were refused. Packets and calls took 1.4 cores, and reading and planning 0.2.

## k = 10,000

`lab sim --counters 1000000 --rate 200 --loading 90s idle,for=30s first,k=10000,times=1,scope=all/prefix,gap=30s`, seed 1, four questions each. Every fleet has a link of 128 Kb/s.

| Branches | Before these two | After | The slow link's keys, names and values alone |
| --- | --- | --- | --- |
| 1 | gave up, with no rows | 58 to 64 s; one of four still ran out of its 70 s | 55 s |
| 2 | gave up | incomplete after 68 s | about 25 s |
| 8 | incomplete | incomplete | about 6 s |
| 48 | 18 to 23 s | 17 to 21 s | about 4 s |

**So only one branch is within twice its unavoidable time.** The others pay 20 bytes for each leader and listed entry, and the last round must fetch the key of every survivor, of which most lose.
A shorter id in leaders would need the witness to be checked after the keys have come, which changes the proof.

## What did not help

| Tried | Result |
| --- | --- |
| α at most 0.35, for fewer survivors | 2 to 8 branches within 10%; 48 up to twice as slow |
| deeper leaders from slow links in small fleets | 15% faster on one seed, and 30% slower on the other |
| looking for keys in 24 other views' guesses (`dfc4a950`) | 2 to 4% fewer bytes of keys. Most are of narrow prefixes that no other view has |
| fewer leaders from all links (`dfc4a950`) | 4% fewer bytes at 80 branches, and twice the third rounds |
| giving every link a third of its rate when all are alike | too few leaders, so third rounds. The slow links now give way only to faster ones |

## Not built

- **Shorter fingerprints for low ceilings.** By arithmetic they would take 40% off a slow link's ceilings, now 10% of its way up. Large ceilings must stay whole, or they make strangers survive, so a cover would need two thresholds.
- **Predicting values** from the base and the total's growth. Values are now the largest part, 21% of the way up, but we expect a quarter off at most: bytes come in whole objects.
