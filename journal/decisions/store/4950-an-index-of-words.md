# 4950. An index of words for first filters

On [the whole fleet](../../checks/3703-the-whole-fleet-on-a-new-seed.md) the slowest questions waited for a branch that read all of its 5 million keys. A first filter took 130 to 290 ms of a core, and the target was 55.
[3900](3900-a-first-filter.md) had already brought the search near its floor.

Figures are the processor's time on one thread of a 2.8 GHz Xeon. **The machine had one to three times as much work as cores,** and the same loop varied by half from minute to minute.

## The roofline

| At 5 million keys | ms |
| --- | --- |
| fetching and checking the key files' 328 MB | 85 to 104 |
| of which the slots, 20 MB | about 5 |
| one word of each cache line of the rows, 239 MB | 26 to 32 |

So no pass over the keys can meet the target. A filter that keeps half of the keys touches nearly every line of the rows, and cannot take under about 35 ms.

## The options

1. **Stop early:** test the largest keys from the top down. Its prototype took 7 to 12 ms, or 63 to 81 in a new window, for 7.6 MB a counter. But the total becomes an estimate.
   `all_traffic` is promised to be right unless a branch has over a million keys on disk, so this was not built. It also gives up on filters that keep few keys or none.
2. **A faster pass,** by mapped files and vector instructions. Fetching alone is over the target. Not built.
3. **Trigrams.** They give only candidates, and a common word has one in nearly every block of keys, so the pass would remain. Not built.
4. **An index of words, with their separators.** A text within one word is settled without reading a key, so totals stay exact. Chosen.

The index says of each key that it is kept, dropped or in doubt, and the pass reads only those in doubt. Hashes get a stand-in with the kinds of their bytes, so `sale` is known not to be in a hexadecimal one.

It lives in files that have no name, one for each key file. In the key files it would have changed the format, backups and salvage, slowed bulk loads, and left old folders without one.
In memory it would have taken 8 MB for the lab's keys, and over 100 MB for varied ones.

## What each change gained alone

By `BenchmarkFirstReadParts`, medians of three. The second figure is for a new window.

| ms | Before | The index | And scanning only what is dropped |
| --- | --- | --- | --- |
| contain `sale` | 238; 238 | 28; 27 | |
| contain `ic` | 243; 229 | 47; 41 | |
| contain a text that no key has | 120; 128 | 3; 3 | |
| suffix `.mp4` | 224; 209 | 31; 30 | |
| three suffixes | 223; 231 | 42; 34 | |
| exclude `promo` | 290; 292 | 72; 60 | **29**; 56 |

- **Scanning only what is dropped** (`remainder.go`) needs the unfiltered tally, so it does nothing for a new window.
- **A tight loop for the slots' bits** took the pass for half of the keys from 21 to 14 ms, and others by a tenth or less.

`BenchmarkFirstFilters` asks the 61 filtered questions of the lab's analysts, each with four rounds. The builds ran side by side, three times. The newer also has the quicker scans of windows and groups that were made meanwhile.

| ms | Before | Now |
| --- | --- | --- |
| median | 194; 184; 210 | **23; 23; 23** |
| worst | 441; 379; 478 | 95; 100; 87 |
| asked again, worst | 4 to 5 | 4 to 5 |

In the last of those runs at least five questions took over 55 ms.

Three real branches on another seed, with each read's time logged:

    treetop lab bench --branches 3 --counters 5100000 --rate 3000 --backdate 3h --prelude 15m --seed 71823 --links 2000kbps/200ms \
      --settle 25s --env GOMAXPROCS=1 load,operators=5,analysts=40,first=0.8,speed=4,rushes=0s,incidents=0s,dashboards=0,for=3m

| One run each, none wrong | Before | Now |
| --- | --- | --- |
| 186 first filters at a branch, all rounds: median; p90; worst, ms | 55; 331; 557 | 18; 57; 173 |
| those over 55 ms | 92 | 19 |
| the blocks of keys that one read | up to all 80,000 | at most 4 |
| 65 asked again: worst, ms | 523 | 12 |
| the slowest first filter's wait, on links of 0.2 s | 1.40 s | 0.56 |
| the three branches' memory | 1.06 GB | 1.06 |

Those times include whatever else the process did meanwhile.

## Keys that it was not made for

We loaded 2.4 million keys made of 244,000 real file paths. They are short, and have a large vocabulary. **The first version gained little there, and lost on five texts of twelve.**
The wrong guess was that a run with a digit is a hash. Names such as `libgfortran5` got stand-ins, which left a few keys in doubt in most blocks. Now the first thousand such runs of each mix of kinds are words,
and the search for a text that is in very many words gives up early.

| The pass alone, ms | No index; first version | No index; now |
| --- | --- | --- |
| suffix `.go` | 74; 34 | 80; 37 |
| exclude `/internal/` | 96; 31 | 103; 33 |
| `zebra` | 58; 62 | 65; 33 |
| `python3` | 73; 86 | 85; 49 |
| `linux` | 78; 92 | 93; 67 |
| `test` | 109; 129 | 167; 97 |
| `_test.go` | 104; 103 | 101; 90 |
| `e` | 65; 171 | 62; **83** |

So such keys gain up to three times, not ten, and would miss the target at 5 million. No real cache's URLs were at hand.

## Costs

- **Upkeep:** 1.0 to 2.1 s for 5 million keys after each start, at the lowest rank, and as much a key for each new key file. It waits until a bulk load ends. Until then filters take as long as before.
- **Disk:** 7.7 MB for the lab's keys, and 52 MB for the 62 MB of paths. Indexes are made only while 1 GiB is free, and dropped at half of that. Each key file takes one more descriptor.
- **Memory:** a builder takes about 1 MB while it works, and at most about 10. What stays is 8 bytes for each 4 KB of index.

## What still stands in the way

- **Filters that keep a quarter to a half of all keys** take 45 to 100 ms: about 15 for their slots, and the rest for the scan. Only narrower rows would help.
- **A text that could be inside a hash or a number** needs the whole pass: `abc` or `6ea8bae7` take 230 to 520 ms. In turns in one process the index added 6%. Side by side `abc` was a fifth slower, mostly in code that has not changed.
- **A text across words** reads the keys that have all its parts: `garden-sale` takes 46 to 55 ms, not 245, and `/img/0/` 90 to 116, not 260.
- A filter on the paths of keys with queries reads those keys. The tail has no index.
