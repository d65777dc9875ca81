# Bug 159: a damaged key stopped backups

**How it showed.** Once [bug 64](bug-64-one-damaged-block.md) was mended, a branch with a damaged file of keys went on counting, but every backup failed.

**Cause.** A key's text is nowhere else, and a restore takes no damaged file.

**Fix.** The first backup that meets the damage still fails, and the branch notes which blocks cannot be read. Later backups make its header and index again from memory, and bad blocks of slots and ids from the rest of the file, and put a [filler](../docs/format.md#recovery) in place of bad text.
Such a backup restores with every count. The commands say how many keys may lack their text, and it replaces a backup only if that lacks the same blocks too.

**Still open.** Damage to two runs that need each other, or to the horizon's baseline, still stops backups. The branch goes on counting, and no older backup is replaced. Neither can be made again from the rest of the folder, so a backup without them needs a new format.
`TestDamageToTwoRunsOfAKeyFileStopsNoBackups` and `TestDamageToTheHorizonsBaselineStopsNoBackups` are marked.

**Test.** `store.TestADamagedKeyStopsNoBackups`, and `TestABackupOfADamagedKeyFileHasEveryCountAndSaysWhatItLacks`, which spoils each block in turn. The same file has tests of the header, of which backup may replace which, and of what a restored branch answers.

**Cost.** A bad block takes the text of up to 64 keys. The restored branch, like the original, is missing from the answers that need that text. `treetop backup` reads its file once more.
