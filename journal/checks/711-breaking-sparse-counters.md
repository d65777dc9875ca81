# 711. Breaking sparse counters, stored sums and settings

An independent check of format 8 and of `treetop settings`, on real processes, from `a38a14bf`. It found no wrong count and no loss, and two faults in the settings.

## What was run

| Run | Result |
| --- | --- |
| Twelve runs of 40 to 90 s on one branch, with an hour of 6 s. They began on `bae4d86b`, `fa30eee2` or this build, and had 113 kills, each between a backup and `verify`, 25 restores, and a seventh counter added. Among them: `--memory-keys=40`, a retention, a full branch, explicit `--counters`, counts of 2^50 − 1 | 413,000 figures of `top` (also by path), `traffic` and `history` agreed with a recount of the batches that each answer named. No replayed batch got 412. One more than 2^50 − 1 was refused, unless the retention had forgotten some of it |
| Five upgrades of a shipper with a full outbox, with `--counters` on none, some or all. Then a restore of the old backup, and an empty disk | Exact and right each time. Garbled requests with status 400 made no gap |
| 3 million new keys from one producer, with 200,000 and with all in memory, killed three times | Errors by key, stored sums and scanned sums were right. No batch was refused, and the longest took 0.97 s |
| An import, and late lines across a kill | Stored sums equalled scanned ones in every period |
| Settings, lone and with etcd: a coordinator under two addresses, a dead address, a spool, an import, a lost store | The two faults below |

By reading, `tidyTail` is safe beside a merge: it closes only runs that no kept edition has, a move takes no run out, and `making` guards the merge's files.

## Faults, both mended with a test that failed before

1. **Lost settings could not be undone.** After an older `fleet.db` and `accept-roster`, branches kept the lost settings. Giving those on show succeeded and changed nothing, since the store had them.
   Now any change made from the version in force gets a new version. `accept-roster` does not send the store's settings by itself: an empty store would make every branch hang up on its learned coordinators, and put tokens back in keys.
2. **A restored branch made its shipper forget `drop-param`.** Backups have no settings, so until the branch met a coordinator, signed URLs became keys. A shipper now keeps the highest version that it has heard, as a branch does.

## Wrong guesses, and what is left

- Two further runs were spoilt by the checker: it did not allow overflow at a full branch, and took an increment to a forgotten count for an overflow. Both were run again with that corrected, and are among the twelve.
- A backup of `bae4d86b` that is restored beside that release's note stays behind after the replay, until `accept-loss`. That is as designed: the old note does not list a whole loss.
- An empty file made by hand as a spool lost its first line, and the answers reported a gap.
- Until they are given again, `treetop settings` does not show the lost settings that branches keep.
- Not tried: power cuts, full or failing disks, several producers at once, or over two branches.
