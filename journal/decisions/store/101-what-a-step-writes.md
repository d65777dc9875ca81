# What a step writes

Windows on five-minute steps need a baseline every five minutes. At `4c62676` each was a whole copy of the counters, and its checkpoint wrote a second one.
A branch of 5M keys and four counters wrote 24 GB a day, and twelve updates of one key wrote 27 copies of every counter. Many branches have a small flash disk.
The target is 8 GB a day at 3,000 updates a second, and next to nothing while the shop is closed.

The log takes 2.8 GB of that, whatever we do. A whole copy is 36 MB. The increase since one is 5.0 MB after a step, and then 6.8, 8.2, 9.4 and 10.5.

| A baseline is | Baselines, GB a day | Files that a window's edge reads | With one update a step |
| --- | --- | --- | --- |
| whole, as at `4c62676` | 10.4, and as much again for checkpoints | 1 | the same |
| the increase since the step before, and whole each hour (not built) | 2.2 | up to 12 | 0.9 GB a day |
| the increase since its hour (not built) | about 3.8 | 2 | 0.9 GB a day |
| **the increase since the newest whole one, until those have together taken as many bytes as it did** | 3.7 | 2 | 25 MB a day |

The rows that were not built are arithmetic from the sizes above. The second writes least, but a dashboard [reads its windows from the files](102-windows-without-memory.md)
at every poll, and twelve files cost several times what two do. The third needs a rule about hours, and still writes when nothing has changed.

The rule that we chose has no clock and no constant in it. It is the old one of renting until the rent has come to the price. A busy branch makes every sixth baseline whole,
and a closed one none but those at midnight, which are kept for months and so should hold no other file. A checkpoint's values build on the newest baseline, and take 0.8 MB.

Two smaller things were needed for an increase to be small. A run of 16 values now has a mask if most of them are 0, and a column leaves out the zeros at its end.
And the byte for each slot that named its key file, 5 MB in each checkpoint, is gone: the key files already say it.

## What it costs

- **Recovery reads three files where it read one.** So damage to the newest whole baseline now stops a branch from starting, where it once cost only some windows.
  Every checkpoint reads that file, and writes whole copies if it cannot, so the danger lasts from the damage to the next step that has a batch.
- **An hourly baseline keeps its whole one.** After 37 days there were 85 files of 2,950 MB, and the last two hours add about 300 MB.
- When a shop closes, the last increase is written again at each step that has an update, until the rule makes a whole one. That is at most two copies' worth, once.

## Measured

`BenchmarkDashboards` and `BenchmarkClosedShop` count what a real process writes in real time. [The figures](../../../docs/results/benchmarks.md) are about 7 GB a day when busy.
With one update a minute a branch wrote one whole baseline, and then 0.09 MB in each five minutes.

The kernel counts 0.7 GB a day more than the program does, because each sync writes whole pages. That grows with the batches a second, and we measured one, which is what the shipper sends.
Two a second would pass 8 GB by the kernel's count. The traffic has Zipf exponent 0.9. Flatter traffic changes more keys in a step, and we did not measure it.
