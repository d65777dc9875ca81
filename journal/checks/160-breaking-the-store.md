# Breaking the store

Format 4 rewrote most of `internal/store`, and only its authors had read it. A fresh reader went through it looking for lost updates, wrong counts, folders that do not open,
and memory or writing without bound. No lost update and no wrong count was found. Seven other defects were, and each has a test that failed first.

## Found

| What happened | Why | Now |
| --- | --- | --- |
| **After an upgrade, a counter that had been added late passed for counted since the first batch** | Format 3 had recorded that in `last_unpaired`, which the new record dropped. So did the batches that named half of a ratio. | The field and its event are read, and count as batches that left the counter out. |
| **A batch said that a counter was partial, and answers called it whole** | The header only took the counter off those named. That records nothing for a fleet's own counter that was once named, or for a batch's only counter. | A partial counter is left out, whatever else the batch names. |
| A question about 100 groups was refused for having over a million | All depths share one tree, and someone else's question had filled it. | A selection is refused only for the directories that it added itself. Otherwise it moves to a new tree. |
| After one question with very many groups, each other depth took up to 10 MB, outside any limit | A tally has a sum for every directory up to its last, and those of an overgrown tree were not counted. In the test 101 tallies took 4.6 MB, under a limit of 50 KB. | They have a limit of their own, which is four counters of the largest tree: 42 MB. |
| What was asked under a wall clock in the future was kept until that date | Caches aged by the snapshot's time. Those tallies were also the last to be evicted. | They age by uptime. |
| **A nearly full disk was filled and emptied once a second** | Each try of a checkpoint wrote until there was no room. In the test that was 236 MB an hour into 80 KB of room, and it grows with the room. | It waits for more room, or else ever longer, up to 512 s. The test allows 2.4 MB. |
| After keys were forgotten, naming each group could take a pass over all slots, with updates held up | A directory remembers one member, and looked for the next by itself. | One pass finds a member for all. |

For the shared tree, the other way was a new tree for each question that finds one still being filled. That was not built: sixteen panels would make sixteen trees,
which is the pile-up that sharing had just ended. For the full disk, doubling the wait alone would leave a branch refusing batches for minutes after room was made.

## Held

| Tried | Result |
| --- | --- |
| `TestEverythingAtOnce`, which is new: three readers of old snapshots, upkeep and backups race with batches, on a disk that fails one operation in 30, with forgetting, tiny limits and power losses | 84 runs before the fixes, 60 of them under the race detector, and 60 after. Every table was right or refused for a stated reason. |
| 245 folders that 4c62676 left at a power loss, with and without a retention and with several chunks. Each was opened, asked, and taken through three more power losses | All right. The script is not kept, since it needs both releases. |
| A real file system of 16 MB, filled 60 times to between 0 and 512 KB from its end, in 600 batches with restarts | 885 refusals, no batch lost, and right answers while full. It took batches again within 16 ms of having room, with tries 5 ms apart. |
| `TestPowerLoss -crashes 6000`, and `TestWholeLives -lives 24 -life 500` | 17,093 power losses and 3.9 branch-years pass. |

Reading also ruled out some guesses. A slot that passes to a new key is 0 in every window that an open snapshot can ask for, so no tally, sieve or tree needs to hear of it.
A baseline's pin and its ledger entry always have as many slots. No file that a snapshot or a checkpoint builds on is swept.

## Left

- A branch may not start while its disk is quite full. If a failed write left whole entries after the witness, recovery must copy them first. That happened at 17 restarts above.
  Nothing is lost, and it starts once there is room, but until then it answers no question. It was so before format 4.
- `values` builds on the newest baseline, so damage in that or its base now stops a start. Before, it cost only some windows.
- First-time filters and depths take turns at the keys, and one whose coordinator has given up still takes its turn. This was read, and not measured.
