# Decision 4051: stored totals are a file for each period

**Problem.** bbolt has no checksums on its pages. One flipped bit made a coordinator grow without bound, and a zeroed block stopped all storing until a restart.

**Trial.** A store of 56 records in 46 pages. One bit was flipped in the first 64 bytes of a page, 460 times, which is where page numbers and lengths are. Then every record was read, and three were written.

| | bbolt, with its panics caught | bbolt's file, read by `format1.go` | a file for each period |
| --- | --- | --- | --- |
| More than one record lost | 122 | 55, never more than two | 0, at any byte |
| Listing or writing fails from then on | 101 | | 0 |
| A year of 2,400 branches | 1.11 GB | | 1.15 GB in 9,100 files, with revisions and counters' names |
| A month of 24 branches from their hours | 0.55 s | | 0.57 s |

The times are from a busy machine. No flip in this trial made bbolt loop: that takes a page whose number differs from its parent's in just that bit, which the case `flipped-bit-in-totals-kills-coordinator` arranged.

**Choice.** Files. Keeping bbolt would have needed a check of every page before every use, since damage can come at any time.

- A backup is the files in a row. A reader finds the next record after damage by its first bytes.
- A restore and an upgrade are the same step: the coordinator merges any `totals.db` that it finds. A merge only adds, so no backup is too old to restore. It takes 18 ms a record at 2,400 branches. Reports wait for the months and days, which is 7 s for each year, and the hours follow.
- `coordinator backup` merges the old file into the new one. Refusing, as before, would end all backups over one record that no branch can give again.
- Counters are named in each entry, and not once for a record. A record may have entries of two lists, which together may have more than eight.
- An entry of the first format has no names. It takes those of the first entry that a branch adds to its record, and until then is read by position.

**Cost.** b2086de3 cannot read the folder or the new backups, so going back needs a backup from before the upgrade.
