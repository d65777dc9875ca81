# Traffic that can be made again

## The problem

The reference fleet has 12 billion counters, and one machine's share of it has 240 million. The lab must load them, keep
them growing, send any batch again after a crash, and later know the true total of any key at any snapshot. Keeping what was
sent would take as much memory as the fleet.

## The choice

A branch's batch *n* is a pure function of the seed, the branch and *n*. Nothing that was sent is kept, only the time of each
acknowledgement. With one producer, a snapshot's `seq` is a batch number, so naming a snapshot names its contents.

That puts the generator on every hot path: the load, the feed, and three replays in each check. Three things keep it cheap.

- Zipf with exponent 0.8 has an inverse distribution that is a fifth power. A draw is a few multiplications, with no table.
- A branch's taste for an item is a hash into 256 quantiles. Live updates honour it by rejection, so they follow the loaded
  counts without any state for each item. A test compares the two.
- The item is written into its key, scrambled. The oracle reads it back, and needs no dictionary.

A row costs 340 ns in the load and 220 ns live, key and text included (`go test -bench Batch ./internal/lab/workload`, on a
machine in use). Loading is then the branches' cost, not ours:

| Fleet | Cores | Load |
| --- | --- | --- |
| 2,400 × 100,000 | 32 | 47 to 70 s |
| 8 × 5,000,000 | 1 | 228 and 235 s |

## Scaling down without flattering

One machine carries about 100 updates a second for each branch, not 3,000. The easy way is to load a day of the reference
rate and feed 100 a second. Counters would then grow 30 times too slowly, and familiar questions would look better than they
are. So a branch is loaded with `--age` at the run's own rate, and grows by the same share each minute as at full size.

This is not neutral. Counts are smaller, so chance matters more, which is harder on young counters and short windows. But
fewer small counters change between two questions, and their increments are shorter, which is easier. We did not measure
which wins; only a full-size run settles it.

A key with no request is not loaded. Giving each at least one would have kept the count of counters round, but put a flat floor
under young ones. So `--counters 101000` loads a mean of 99,300 to 101,000, by shape, and every report prints the real figure.

## Drift that is felt

Against a day of counts, a crowd that takes a tenth of all traffic needs minutes to reach the top 100. A `drifting` shape
made of plausible crowds would hardly differ from `mixed` in a short run. So each surge is sized by where it ends: it gathers
what the item at a rank from 3 to 300 had at the start. A test demands at least six newcomers to the top 100 in ten minutes.

`flat` gives all objects one size, too. With heavy-tailed sizes it would have been flat by requests only.

## `today`

With a short hour, a window holds only a minute or two of live traffic, which is nearly all chance. `--today 9h` loads the
shelves a second time after an hour has struck, so that `today` is a true difference of two large snapshots. It doubles the load.
