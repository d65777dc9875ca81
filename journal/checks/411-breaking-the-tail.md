# Breaking the tail

Someone who had not written the tail or the sifter tried them on real processes, from `b57e22ef` and the tail's later commits, through HTTP only.
A small program recorded each batch, and counted every answer again from the batches that it named: rows, order, totals, bounds, `certain`, `also`, freshness and rounds. Later runs checked `all_traffic` too.
Over 6,000 answers were checked, over 500 of them incomplete. Questions were drawn at random: `k` to 10,000, prefixes, filters, depths, windows, `where`, `item`, `history` and `traffic`.

The machine was overloaded and most folders were in tmpfs, so no time here is a benchmark. Power cuts, etcd, slow links and tails of over 4 million keys were not tried.

| Tried | Size | Result |
| --- | --- | --- |
| New keys, cold ones that return and win, ties in the tail | 1 to 4 branches, `--memory-keys` 1,000 to 200,000, up to 2.8 million keys each | right, in at most 3 rounds |
| Keys of three letters, with up to 16 texts in a filter | 160,000 keys | right |
| `kill -9`, and `--memory-keys` changed to as little as 1 | 60 kills, 14 of them just as a file of the tail was being written | nothing lost |
| Folders of `bae4d86b` and `c85110e1`, and then a fifth counter | 41,000 keys; 7 million of `bae4d86b` at the default memory | right |
| A log's batches, late and blank | 310,000 keys | right |
| A retention, also one that is set late and taken off; a paused coordinator | | right. The tail went to 0 bytes |
| A branch away for 40 s | 112 answers with finite bounds | the bounds held |
| A disk with 0, 3 and 20 MB free, with a kill | | a clear 503, nothing lost, and it went on by itself |
| Backup and restore under load | 14 times | right |
| One bit changed in a run, `moved` or `dead` | 9 folders | `verify` named each, and no answer was wrong |

## What broke

| What happened | Mend |
| --- | --- |
| With over 2^20 keys on disk, an exact answer gave a filter's sampled sum as `all_traffic`: 527 in place of 3,732,708, and elsewhere 15% too much. | The sum is read last, and is otherwise [marked](../decisions/store/440-a-tail-on-disk.md). A mark on the snapshot (`9744560f`) lost, since it also marked sums that were exact. |
| `TestAFloodOfDistinctURLsDoesNotStopAllCounting` failed: the shipper got nothing in for 20 s. A batch of a million keys overfills memory, and then every batch with a new key is refused until slots are freed. A coordinator's leased snapshots put that off by 15 s. | They now get 3 s while batches are being refused. After such a batch one new key waited up to 17.5 s, now 5.6 s, and 2.7 s with no coordinator. The test then passed, in 272 s. The price is that slow questions lose a flooded branch sooner. |
| With 20 MB free, moves had stopped and memory was growing, but `disk_low` was 0. | It is also set when a move has no room. |

## Left as it is

- A bulk load beside a coordinator can still hold up other producers for seconds. An idle coordinator held up to 22 snapshots, about one more each second. Releasing those sooner is the better mend.
- A question with `wait=30s` whose only branch is killed and is back at once takes 20 s, and then says `restarted`. So it does at `c85110e1`.
- Without a retention, the questions that need a damaged block of a run lack that branch until it is restored.

## The changed tests

The tests without a tail are as strict as they were, and the planted bugs and mutations make the same breaks.
With a tail, the model test had no upper limit on any filtered histogram. It now waives that only for a sampled one. A second power loss follows the first 1 time in 320 to 620 with a tail, and 1 in 20 without.

## The flood, again

The flood's test failed once more under the race detector, on a build from before the snapshots' shorter patience. That patience leaves the cause: once a large batch has overshot the spare keys,
a batch with one new key waits for a whole move. Such batches now share a reserve of a 32nd of the spare keys (`TestAFewNewKeysComeInWhileAFloodKeepsMemoryFull`). A flood in small batches can still use it up.
