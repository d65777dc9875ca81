# Filters and groups at a branch

A first question with `contains`, `exclude`, `suffix` or `depth` may take 1 s of a branch of 5M keys, and a familiar one should be as quick as a plain one.
The keys are on disk, so the first reads those under its prefix, which takes 0.25 s for all of them. What it learns is kept for each slot.
Our first version (`d34c6b4`) met the target on the four cases that we had tried. `BenchmarkFirstReads` tries the worst that the interface allows, and it did not.

`GOMAXPROCS=1 go test ./internal/store -run '^$' -bench FirstReads -benchtime 1x`. *Before* is one run on a busy machine, and *now* the median of three on an idle one of another make.

| Milliseconds | Before | Now | Asked again a second later |
| --- | --- | --- | --- |
| `also`, with three counters | 11 | 1 | 0.6 |
| `last=15m` | 89 | 69 | 4 |
| `last`, `also`, and a prefix of every key | 142 | 113 | 9 |
| `contains`; `exclude`; `suffix` | 746; 663; 280 | 613; 690; 247 | 0.4 |
| 16 texts to exclude, short or long | **6,098; 2,586** | 780; 760 | 0.6 |
| 16 suffixes | 569 | 565 | 0.2 |
| 5 groups; 5,000 | 395; 521 | 372; 391 | 1.6 |
| 40 groups in one directory | 17 | 33 | 0.8 |
| 200,000 groups | **1,610** | **1,004** (980 to 1,667) | 15 |
| a million groups | **3,169** | **1,978** | 86, or all of it again after 30 s |
| a depth that groups nothing | 831 | 659 | 1.6 |
| 5,000 groups, 16 texts, `also` and `last` at once | **6,949** | **1,604** | 38 |

The last is 0.7 s if the directories are known already, as they are once anyone has asked at that depth. All of these have the key files in the kernel's cache.
From the disk they are 400 MB to read, which we did not measure. Longer keys take longer in proportion.

## Texts

Each text was one search of each key, at 90 ns. Now one automaton (Aho and Corasick's) finds all of them in one pass. It alone took 160 ns a key, since each byte
waits for the one before, and so was slower than one search. Reading three parts of a key side by side gave 130. What helped was fewer instructions: a state carries the texts that end in it,
and two halves are read side by side, in 95 ns. Bit-parallel matching (not built) holds only 64 bytes of texts in a word, and the limit is 1,024.

## Groups

At first each selection had its own array of every slot's group, of 5 to 15 MB. Three clicks down the console's directories filled the caches, and seven such questions in turn each
read all the keys every time. Twenty new ones at once took a branch from 353 MB to 642.

| | Memory for those seven | |
| --- | --- | --- |
| A byte or more for each slot of each selection (`d34c6b4`) | 44 MB | |
| The same, but a map while few slots are in groups (`922e6c6`) | 44 MB | it mends only narrow prefixes |
| As many bits as the groups need, and only for kept slots (not built) | 22 MB | a new key in an old slot would move the others |
| **One tree of directories for all selections** | 11 MB, however many they are | |

Those sizes are arithmetic. Groups are prefixes, so they nest, as [19](019-first-reads-and-one-core.md) found for prefixes. Each slot has the deepest directory that anyone has asked about, and its group
is that or one above it. A filter is then only a bit for each slot, and knows nothing of groups. The price is two passes over the keys if both are new.

Nothing is taken out of a tree. One with over 262,144 directories takes 10 to 60 MB more, and is dropped after 30 s, so a question with so many groups is never familiar.
One pass over the keys runs at a time. Those seven questions now take 1 to 5 ms each after their first turn, and the twenty take the branch from 349 MB to 362, and end a second apart.
Go's map took 2 s to find a million groups, so the tree has a table like that of the rows.

The caches also dropped the selection that was unused for longest, which loses every one of a round of questions that is a little too large. They now drop the one whose bytes times its time unused are the most.
