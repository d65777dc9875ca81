# Breaking the mend of losses, and a full branch

We read the branch, the store, the shipper, the client and the coordinator's edge as someone who wanted a wrong answer. Each defect below had a failing test before it was mended.

## Found

| What happened | Why | Now |
| --- | --- | --- |
| **A branch that lacked an acknowledged batch was counted in an exact answer.** It had taken anonymous batches over ten restarts, and then ran on an empty folder, as when its disk is not mounted. Its own disk came back without the anonymous batch that it had taken meanwhile. | The empty folder began again at serial 0. The old disk was over eight serials past that, so the name passed for one that it had forgotten. Accepting the loss made no difference. | A branch that is told of lost anonymous batches goes on from their serial. |
| **`hits` passed for wholly counted after a log lost its cache status** | The shipper drops a column that no line gives, and the mark "partial" went with it. Only the four default counters are left out just by being absent. | The mark stays. |
| The same, where `hits` was the shipper's only counter | The batch was all zeros, and the store recorded nothing of an empty batch. | It records its partial counters. |
| **A kept answer with a row `(other)` lost its `partly_counted`, and gained a hit ratio** | The full branch had been wiped, given more room and replayed. Its new coverage had no gap, and was applied to the old snapshot. | Coverage says whether the branch has had both a loss and batches that may overflow. If so, it vouches for no other epoch. |

| For the serials | Why not |
| --- | --- |
| A mark binds once it has missed eight serials | A coordinator that was off for a while would put healthy branches behind. And without an acceptance the mark drops the new name by itself. |
| A random name for each folder, inside which serials count | It changes every anonymous name, and a copy of a folder has the same one. |
| **Go on from the serial of what is owed** | Chosen: one number in the manifest, which follows from events that are logged already. |

That leaves a case, which is now among the [limits](../../docs/internals/fleet-state.md#limits): every anonymous batch that the empty folder took came before a coordinator told it of its loss.

For the kept answer, doubting every snapshot of another epoch was simpler. But then any restart would take the hit ratios from kept answers, and some branch among 2,400 has always just restarted.
Our first mend doubted every branch that had had a loss. `TestAReplayDoesNotMakeAnEarlierSnapshotWhole` refused that, rightly: batches that may not overflow count the same each time.

## Found, and not mended

`lab check --full --only wipe,roll-back,restore,amnesia,kill,add-counters --faults 40 --seed 2351` broke `behind` once, in 292 faults and 1,326 answers. It kept every other promise.
The coordinator was wiped, and a branch was restored from a backup that was older than one producer's first batch. The other producers replayed, and that one was silent for 5 s.
Meanwhile an incomplete answer counted the branch without its 1,797 batches. No disk knew of that producer, so only its next batch could show the loss.
The check expects a restored branch to wait for every producer, and the store waits for those in the backup. To close the gap, a restore that meets no mark would have to wait for `accept-loss`. [It now does](../decisions/fleet/243-who-vouches-for-a-restore.md).

## What held

This was by reading, unless a run is named.

- The rule for [accepted losses](../decisions/fleet/205-what-an-acceptance-forgives.md): acceptances that race with debts and replies, a crash halfway through one, stale copies of a mark, and `since`.
  A stale copy whose epochs are no longer among the 16 forgiven binds again. That costs a second acceptance, and hides nothing.
- A [full branch](../decisions/store/170-a-full-branch.md) within one group commit, and against the limits of 2^50 and of slots. A [start on a full disk](../decisions/store/171-starting-on-a-full-disk.md), with a backup or a checkpoint before there is room.
- The split `if` headers only moved assignments, and so changed no scope. The renames kept the names of stored files and fields.
- Tallies, heads and trees under old snapshots and forgotten keys; pins; the decoders; sign-in, tokens, enrolment and renewal.

## Not done

The console's scripts, `httpapi`'s limits on connections, the etcd store, the store's key files and columns, and most commands were not read.
A JSON line that lacks the field of a fleet's own counter counts as 0, and does not make it partly counted. We left that, since many loggers omit zeros.
