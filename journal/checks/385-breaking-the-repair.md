# Breaking the repair

Someone who had not written `internal/repair`, the note or format 6 tried them on real processes, from `a7d1c928`. Each fleet had one branch and one coordinator, run by an unprivileged user on ext4.
A cut was a coordinator that was stopped or paused. Power cuts, windows, etcd and the forgetting of keys by a retention were not tried.

- **52 stories**, with producers that send no header. Each batch had its own key, and each exact answer was held against the 200s.
- **24 random runs** of 45 s, with two such producers, the Go client of `bae4d86b` and of today, a shipper and an asker. The faults were kills, pauses, cuts, and folders that were emptied, old or restored. Six runs lost the whole disk instead, each time after the last repair had ended. Each exact answer had to have all that the four producers had had acknowledged before its question, and each run had to end with the true totals, the shipper's too, and no person.

## What broke

| Story | What happened | Mend |
| --- | --- | --- |
| On a new machine the branch starts empty, meets a coordinator, and is then restored | exact without a producer: the new note, which knew only the mark, passed for the old one | 1 |
| The note's file is put back with a backup, or its newest line is damaged | exact without batches | 1 |
| A backup from the middle of a repair is restored beside its note (found by the check of promises) | behind for ever | 1 |
| The identity's folder has become read-only, and the data folder is old or emptied | exact, though the note listed the loss | 2 |
| The branch is cut off, gets an empty folder under a new path, and restarts | exact without a producer: the old note had been written over | 2 |
| The note is lost, as in a new container, and a copy of the running branch is written over its files | exact without batches: only the note's birthmark was renewed | 2 |
| The whole disk is lost during a cut, and the branch restarts after the replay | behind for ever: the mark made it wait for producers that had no more gap to show | 3 |
| The identity's folder is full at the first start | 503 for every update | it runs without a note |
| A program sets `Delivery.Bookmark` or `Before` | the first had a new type and the second was gone, for no gain | both are as released |

1. **A note ends a repair only if it has listed everything since a folder was whole.** It records those folders, and its birthmark has its serial number.
2. **Whatever can still be read shows a loss.** A read-only note is heeded, a displaced one is kept, and the folder always renews its own birthmark.
3. **The gap that showed a loss is saved,** for producers that send no header. It answers a mark of a history that parted before it, and did not go past it.

The first form of 1 asked that the backup's own folder had been whole. Two of eight random runs then waited for a person, after a backup in mid-replay. With the mend those two seeds pass, as do the other 22: about 440 faults and 5,700 exact answers.

The second birthmark costs about what the fourth sync did. These are median milliseconds for a batch of one key, 400 in each of three alternating runs, on a busy machine.

| `bae4d86b` | One birthmark | Two |
| --- | --- | --- |
| 3.8, 4.8, 5.4 | 4.4, 3.0, 4.3 | 4.5, 4.9, 4.9 |

## What held

- A folder that was emptied, copied, moved, not mounted or restored beside its note, also three times in mid-replay.
- A lost disk whose producers skip and replay, with a restart or a lost folder in the middle.
- No 200 for contents that were not saved. Changed retries got 412. Among 72 producers, the last 1,024 numbers were duplicates, and the one before got 409.
- Numbers that were used again after `accept-loss`, and the return of the first disk.
- Upgrades from `713b698`, `dc36fe0`, `4c62676`, `368bc46` and `bae4d86b`, also while behind, and restores of the backups of the last four.
- A mistyped retention, which leaves the branch out only until it is corrected.

## What still needs a person

Each fails closed. The first three concern only producers that send no header.

- The note is lost or is a copy, and a producer has no gap to show. That is so if a machine, or only the identity's folder, is copied, and if a producer replays from 1 unasked.
- The whole disk is lost again in mid-replay, so the gap is below the mark.
- A producer opens with a changed retry after a plain restart, though it gets 412 and the note is sound.
- A backup from before format 5 is restored, even beside the note.

## What was still not noticed

Two stories ended exact without batches that no coordinator saw. A second reader mended them, each with a test that failed first.

- **The branch ran under a wrong `--data` during a cut, and went back.** The note had those batches, but was set aside as perhaps another fleet's.
  The design that lost is `f82169ac`, where the note bound any folder. It also caught a mistyped `--data` at once. But it left every branch of a second fleet with the same identity files behind, which `bae4d86b` documents as working.
  Now only a folder that has never had a batch sets a note aside. Those notes form a list, since a second wrong path would otherwise drop the right folder's own. Those that bind are heeded as one, so the replay is enough.
  Two prices remain. Whoever goes back to an earlier fleet's folder must delete the note. And a mistyped `--data` is exact while it lasts, if no coordinator ever saw the right folder: `TestAWrongPathThatNoMarkShowsIsTheTwinOfANewFleet`.
- **The branch ran while its note was read-only, and was then restored.** A process that cannot keep the note now removes its birthmark, so it ends no restore until it has been kept up again.
  If the whole folder is read-only, nothing can leave a trace: `TestARunBesideAReadOnlyIdentityFolderIsTheTwinOfNone`. Only to refuse updates would close that, and it would stop every shop whose identity is made read-only.

That reader found no restart, reboot or upgrade that the mends above leave behind, and gave the full identity folder a test, on a small tmpfs.

## The twins, and the tests that were replaced

- The twins compare folder, note and marks, but no producer. One that survives does know better, so they hold only until it calls.
- Those of new batches that equal lost ones agree only because the folder no longer saves which batches were called new. `bae4d86b` noticed some of those cases. The first limit gives them up in so many words.
- `TestAnOldFolderThatNoNoteShowsIsTheTwinOfARestart` left out the note's birthmark, which could tell its histories apart. It now has it, and a read-only note too.
- `TestARestartUndoesNoAcceptanceOfACopyThatBeganOnAFullDisk` had gone with no replacement, and is back.
- The other changes in `store`, `branch` and `client` follow from the new rules. But the tests' usual producer now sends a header, and without one a restart before the mark went untested. Of `test/e2e`, ten files about losses were compared.
