# A bulk load's memory was its undo log

[671](671-a-bulk-load.md) took 658 MB, and waits of up to 2.9 s. We sampled the branch's mappings each second, and its heap each minute.

**Memory.** The coordinator's upkeep pins snapshots, which stay until its next call. Once there is a tail, each new key takes a freed slot, and so an entry of the undo log. One pin thus made a million entries, just as a move needed 55 MB.
The heap had 100 MB resident with 15 million keys.

| Change | Before it |
| --- | --- |
| With a tail, the undo log is compacted and spilled every 65,000 entries, not 393,000 | 14 MB of the heap on average |
| A watch in a flood gets only the total, and holds no pin | the coordinator's reads took 12% of the time, and then 4% |
| Batches' buffers outlive collections | 19% of the garbage |
| A flood keeps no log of changes for a counter without tallies | 11 MB of logs, and then 5 |
| Batches wait less when groups are slow; a move's keys are fetched early | not measured alone |
| In a flood a move takes three quarters as many keys, has smaller buffers, and first gives back the heap's free pages | the last two rows below |

## Runs

`BenchmarkLongTail -memory-mb 600`. **No kernel limit was set:** the figure is the peak of resident memory, with mapped files and without the rest of the cache. The machine's load was 25 to 110.

| Build | Cores | Million keys | Over 1 s; the worst | 429 | Resident MB |
| --- | --- | --- | --- | --- | --- |
| `410c2c12` | shared; it got 0.7 | 15 | 73; 1.9 s | 228 | 610 |
| `2ad7c989`, nearly | shared; 0.7 to 1.3 | 42 | 40; 2.1 s | 290 | 608 |
| `3a024232` | shared; 0.65 | 20 | 28; 1.4 s | 34 | 566 |
| `3a024232` | two of its own | **100**, in 16 minutes | none of 10,000; 0.91 s | 0 | 604 |
| with the last change | two of its own | **100**, in 15 minutes | 4 of 10,002; 1.55 s | 2 | 565 |

So most waits come of having too little of the processor. The old build was not run to 100 million on cores of its own, so the changes are not shown to have shortened them. A lower nice value did nothing on this machine.

In the last run one move took 19 s, not 7, for a reason that we do not know. Memory filled, and the index was rebuilt in the very second of the four long waits.
An index that has room for the spare keys before the first move should end those. That is not built.

That branch was ready 2.6 s after a kill. All 11 answers were then right by brute force. First questions took up to 3 s, but 5,000 groups took 12 s, and a filter whose winners are in the tail 18 s.
