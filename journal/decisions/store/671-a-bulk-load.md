# A flood is slowed by degrees

[A bulk load](442-the-tail-at-full-size.md) had waits of over 6 s, and had reached only 53 million keys. The aim is 100 million in 600 MB, with no acknowledgement over 1 s.
Four senders of 10,000 keys can have that only while the branch takes 40,000 a second, so pacing alone cannot do it.

## Changes

Batches ran at full speed until memory or a checkpoint was behind, and then waited 0.6 s or were held. Now each update costs time from the moment that a move is due, and more as the room is used.

| Change | Alone, in profiles of the load |
| --- | --- |
| A checkpoint copies the blocks of the chunks that have not changed | its values took 15% of the CPU, and then 5% |
| A move, the freeing of slots and a new index fetch 64 scattered rows at once | writing a move's run: 24%, and then 13% |
| In a flood neither a batch nor a checkpoint yields to the move | they had waited for it 5.2 and 4.1 s of 30 |
| Slots are freed by a goroutine of their own | a full memory had refused batches for all of the next move, 10 to 17 s |
| Entries are built in one arena; files go to the disk while they are made; look-ups outlive an edition; merges rest while memory is crowded | not timed apart |

## Runs

`BenchmarkLongTail -memory-mb 600`, on two threads of a shared machine. **No kernel limit was set,** since the machine's memory cgroup was not ours to change.
The benchmark drops the branch's files from the cache instead, which costs as many reads or more, but kills nothing. A further run with the whole cache, before any of these changes, had 2.5 s and 20 refusals in 14 million keys.

| Build | Machine's load | Million keys | Over 1 s; the worst | 429 | Resident MB, with mapped files |
| --- | --- | --- | --- | --- | --- |
| `fa30eee2`, with the whole cache | very high | 20 | p99 0.8; 1.3 s | 0 | 539 |
| `018b4638` | 30 to 70 | 38 | 112; 2.1 s | 0 | 537 at 20 million |
| `54ecb192` | 30 to 150 | **100**, in 20 minutes | 49 of 10,034; 2.9 s | 34 | 658 |
| `6fcce3d3` | 80 to 125 | 40 | about 70; 6.9 s | over 100 | 703 |
| `7d772f21`, with a patience of 0.8 s | 90, with 0.7 of a core | 18 | over 90; 3.6 s | over 70 | 646 |
| the same with 0.65 s | 50 to 90, with 1.1 cores | 41 | about 20; 1.4 s | 203 | 726 |
| `ace060f9` | 25 to 50, and then up to 160 | 63, stopped for want of time | none up to 52 million, and then 86; 1.9 s | 0 | 646 |

After the run to 100 million and a kill, the branch was ready in 2.2 s, and all 11 answers were right by brute force. It had 8.6 GB of disk, and 9.6 at most. First questions took up to 2.8 s, but 5,000 groups took 9 s, and a filter whose winners are in the tail 21 s.

The waits of 6 s were the shared disk's: in one such spell another process's syncs took up to 0.45 s each. With one core the branch cannot move 60,000 keys a second, and must then refuse.

## Wrong guesses

- That a longer patience would spare the 429s. Four batches that have waited together then end after 1 s.
- That look-ups could be copied to each edition for nothing. Only the merger closed old editions, so a long merge kept 55 MB of them. That is in the peaks from the third row on, and mended in the last.
