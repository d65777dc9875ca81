# A log that can tell a torn write from damage

Two promises pull against each other. A power loss may tear the last write, and the branch must start anyway. Damage to
an acknowledged batch must be reported and never skipped. On disk the two look alike.

## What the library does

We use Pebble's `record` package for the log's framing, and its `vfs` to reach files. We wrote 100 records of 2,000 bytes
with `record.Writer`, flipped one bit at each of 999 places, and read them back. **All 999 gave `unexpected EOF`**, the
error that a torn last write gives. A reader that trusts it drops every batch after the flip, without a word.

| Way to tell them apart | Finds | Misses |
| --- | --- | --- |
| Look for a good record after the bad one | damage before the last group | the last group; a file cut short. And the sectors of a torn group land in any order, so it raises false alarms |
| Pebble's own log writer, whose chunks carry the synced offset | damage that a later 32 KiB block vouches for | the last block; a file cut short |
| **A witness in the file's head** | all of these | only the last group, if a power loss also kept the witness from the disk |

The first two rows come from reasoning and from reading Pebble's reader; we did not build them. The witness is the synced
length, written after each sync and carried to disk by the next. It costs a 12-byte write and no sync of its own.

## The log names slots

The committer must look each key up anyway, to refuse an overflow. So the log has a key only where it is first bound, and
otherwise a slot and the increments. Replay hashes nothing, and `verify` needs no secret.

A commit plans, syncs, and then applies *by decoding what it logged*. Recovery runs the same code. Nothing visible changes
before the sync, so a failed write needs no rollback and no snapshot can show what a crash could undo.

## A failed sync

After a failed sync Linux keeps the pages readable and calls them clean. A later sync succeeds and saves nothing. So a segment
is never written again after an error, and the next segment's head says where it ends.

That leaves a process that restarts after a failed sync, and replays entries that exist only in the page cache. Our first
answer was to write everything after the witness again, in place, and sync it. **That lost an acknowledged batch**, and the
crash test found it on its first run: the witness lags by one group, so that tail can hold acknowledged data, and a second
power loss during the rewrite tore it. Recovery now copies the tail to a new segment, by rename. The price: a branch that
crashed *and* has no free block does not start until it has room.

## How it is tested

`vfs` can crash, but it keeps or drops whole 4 KiB pages, so it seldom tears a small write. Our test disk drops, keeps, cuts,
scatters or garbles each unsynced write, lets each name in the folder be old or new, and fails syncs as Linux does.
`TestPowerLoss` takes such an image before every operation that changes the disk, recovers it, and compares every key with a
model. Half of the runs also fail one operation in 40.

| Command (`go test ./internal/store …`) | Result |
| --- | --- |
| `-run TestPowerLoss -crashes 20000` | 20,576 power losses in 47 s, 9,317 of them while recovering from another; nothing lost, doubled or shown early |
| `-run TestKill -kills 100` | 100 SIGKILLs of a real branch under four producers, with a mark each second; 23,688 batches, none lost or doubled |

We also filled a real 6 MB file system. The branch answered 503, was not ready, and took the same batch once a file was removed.

To see whether the tests can fail, we planted 14 bugs, one at a time: each sync left out, the witness ignored, forgetting
under a pinned snapshot, and so on. They caught 12. One survivor left out the sync of the folder at start-up. It needs a kill
between a rename and its sync, and then a power loss, which random faults hardly ever line up. `TestFailureThenPowerLoss`
now tries that at every operation, and catches it. The other wrote over a failed write in place, and still passes; its
plainer form, going on in the segment as if nothing had failed, is caught.
