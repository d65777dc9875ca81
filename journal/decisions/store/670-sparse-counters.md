# Counters after the fourth are sparse, and errors are counted by default

Two more dense counters take 80 MB at 5 million keys, so [the errors were opt-in](../api/501-counting-errors.md).

## Memory

Only the last was built. The figures are by arithmetic, for two counters and 5 million keys.

| | With errors on 1% of keys | On all | |
| --- | --- | --- | --- |
| a Go map from slot to value | 2 MB | over 150 MB, in the heap | a fleet's own fifth counter may be dense |
| a pointer in the spare bits of the stamps | 1 MB | 80 MB | a scan must still read every row |
| a bit for each slot, and the values packed for each chunk | 11 MB | 81 MB | each chunk takes a page |
| **the same for bands of 16,384 slots** | 4 MB | 81 MB | a key's first value shifts up to 128 KB |

A counter is sparse by its place, and never by its name or its data, so nothing converts and no file knows.
A slot's sparse counters have an undo entry of their own, so the others' entries are no wider. A scan reads only the slots that have a bit.

## Disk

Baselines were sparse already. Two zeros would have added 2 bytes to each update in the log, and 4 to each key in the tail.
Format 8 leaves out an update's last zero pairs, with two bits beside the slot, so a hit is 2 bytes shorter than before. A history leaves out its last empty lists, and a column counts them.
`DaysOfNewKeys` has 96 MB on day 35 with six counters, as it had with four.

`Steps`, at 5 million keys with errors on 1.1% of them, writes 242 MB an hour, where `fa30eee2` wrote 251 with four counters. It has 317 to 329 MB resident, against 312 to 338.
Fifteen minutes of `Operators` took 371 MB. The two hours behind the manual's figures were not repeated.

## What else a default changes

- **Anyone can cause an error.** The combined format's reader used to stop at such a status. Reading on could make the line unreadable, which is a gap, or let it vote on the log's layout. Now it does neither, and a fuzz test holds every other counter to what it was.
- A scanner's paths are now keys. They are small, and so the first to move to the tail.
- A pattern without a status was refused with these counters. It now leaves them out, and answers say so.
- A producer from before them never names them. Each of its polls grew by 6 bytes, and each item, history and traffic answer warned of two counters that nobody had asked for.
  We had not foreseen either. A branch now tells such counters as absent, and those answers leave them out. Dropping only the warning would have left an exact 0.
- **Not free:** a shipper that counts them has 10 more bytes of digests in each claim.

## Tests

The tests' small limits make the second of two counters sparse, so the models, power losses and damage cover both kinds. A fleet is upgraded in each of the six orders.
The store's benchmarks ignored the error of `Batch.Add`, and so for a while timed an empty store.
