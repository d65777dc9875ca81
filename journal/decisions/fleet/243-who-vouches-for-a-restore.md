# Who vouches for a restore

`lab check --seed 2351` broke `behind` once (journal 235). The coordinator was wiped, and a branch was restored from a backup that was older than one producer's first batch.
No disk knew that producer, so the branch was counted without its 1,797 batches until it called again. `e2e.TestARestoreThatMeetsNoMarkWaitsForAnAdministrator` does the same in a second, and failed.

A restore knows that it is one, so it can fail safe: it stays behind until a mark from before the restore has told it what it lacks. The hard part is to tell such a mark from one that the restored branch has just raised.

| Option | Why not |
| --- | --- |
| Every restore needs `accept-loss` | The usual one would need a person, who would learn to accept losses without looking. |
| Compare the times of the mark and the restore | A promise would rest on clocks. |
| The mark names an epoch other than the present one | The restored branch's second start has that too. |
| A restored branch raises no mark until one has vouched for it | If it were then wiped, nothing would miss what it had taken. |
| A new flag in each mark | It would repeat what a mark already says. |
| **A mark vouches if it has seen the branch up, with batches** | Chosen. |

A mark takes its coverage only from a snapshot that is not behind, so the coverage is that evidence. It is stored, merged and forgiven with the mark already.
"With batches" is for a branch whose service started on an empty folder before anyone restored it.

The branch keeps the wait as one more name among the producers that it has not heard from. So restarts, backups, spoiled windows and `accept-loss` needed no new code. The wire has one more flag each way.

It costs one round trip in the usual restore. A branch that is restored while it is cut off loses its windows until it connects, where it used to lose them until the replay ended.
A mark that is older than the producer still vouches, and that is now the [limit](../../../docs/internals/fleet-state.md#limits).

## Tests

The model in `internal/roster` now has restores wait. A mark may vouch only if the branch would then have to cover a snapshot that once counted, and must if no acceptance came after such a one.

The model's extra acceptances found an older defect. A mark that already had 16 forgiven epochs heard of a still older acceptance and dropped it at once, so its generation did not rise. But `since` did, and passed it, so not even new reports would have bounded the branch.
Only acceptances that the mark keeps now count there.

The check has a new fault, `blind-restore`, which stages the case. Its administrator follows the warning `unvouched` once all producers have replayed. So that this excuses nothing, the judge fails a run in which a coordinator gives that warning though it had to remember the branch.

Our first staging missed the planted bug, in which any mark vouches: the coordinator had told the branch of the producer, so the backup knew it by a debt. With the branch cut off for the backup, that bug broke `behind` 69 times in two faults.

Each run below is `treetop lab check --seed SEED`, and kept every promise. *Fast* is `--links 20000kbps/40ms`.

| Seed | Flags | Faults | Answers |
| --- | --- | --- | --- |
| 2351 | as in journal 235 | 326 | 1,176 |
| 2254 | fast, `--only amnesia --faults 2 --answers 100` | 12 | 3,700 |
| 2431 | fast, `--only blind-restore --faults 4 --answers 100` | 16 | 7,109 |
| 2433 | fast, `--coordinators 3 --only wipe,roll-back,restore,kill --faults 80` | 93 | 1,211 |
| 2434 | fast, `--faults 100` | 334 | 1,886 |
| 2435 | `--only wipe,roll-back,restore,blind-restore,kill --faults 60 --answers 500` | 209 | 544 |

## Left as they are

**Anonymous batches that an empty folder took before it was told of its loss** are still missed if the old disk returns eight serials ahead. We found no simple rule. Renaming them leaves every mark that has the old name owed for good,
and an empty batch under a new name would be a `seq` that nobody sent. A stand-in in the mark ends with the acceptance that such a branch needs anyway.

**Marks still cost 1.1 GB of writes an hour at 16,384 branches.** Epochs in a record of their own would rarely be written, but a mark's progress could then be stored without the epoch that it was seen in, and be forgiven wrongly.
Fewer ended epochs would mean more second acceptances, and a longer rest would age the marks. None is worth 200 KB a second at seven times the reference fleet.
