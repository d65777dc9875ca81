# Bug 159: a damaged key stopped backups

**How it showed.** Once [bug 64](bug-64-one-damaged-block.md) was mended, a branch with a damaged file of keys went on counting, but every backup failed.

**Cause.** A key's text is nowhere else, and a restore takes no damaged file.

**Fix.** The first backup that meets the damage still fails, and the branch notes which blocks cannot be read. Later backups make bad blocks of slots and ids again from the rest of the file, and put a [filler](../docs/format.md#recovery) in place of bad text.
Such a backup restores with every count. The commands say how many keys may lack their text, and it never replaces a backup that lacks fewer.

**Limits.** Damage to a key file's header or index, to two runs that need each other, or to the horizon's baseline still stops backups.

**Test.** `store.TestADamagedKeyStopsNoBackups`, and `TestABackupOfADamagedKeyFileHasEveryCountAndSaysWhatItLacks`, which spoils each block in turn.

**Cost.** A bad block takes the text of up to 64 keys. The restored branch, like the original, is missing from the answers that need that text. `treetop backup` reads its file once more.
