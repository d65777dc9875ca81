# Bug 159: a damaged key stopped backups

**How it showed.** Once [bug 64](064-one-damaged-block.md) was mended, a branch with a damaged file of keys went on counting, but every backup failed.

**Cause.** A key's text is nowhere else, and a restore takes no damaged file.

**Fix.** The first backup that meets the damage still fails, and the branch notes which blocks cannot be read. Later backups make its header and index again from memory, and bad blocks of slots and ids from the rest of the file, and put a [filler](../../../docs/internals/format.md#recovery) in place of bad text.
Such a backup restores with every count. The commands say how many keys may lack their text, and it replaces a backup only if that lacks the same blocks too.

**Two runs, and the horizon.** Damage to two runs that need each other, or to the horizon's baseline, still stopped backups. **Found by** the marked tests of the first fix.

- A running branch has every id in memory. So bad bindings are now made from those, and a rank's slot is taken from the slots, the bindings or the key's text, whichever can be read.
  If all three are lost, the block of slots gets a filler, and the binding a rank that stands for none. Such blocks change their length, so the backup writes the file's index anew.
- The horizon's baseline cannot be dropped: moving the horizon on would forget counts that are still within the retention. It gets fillers too, once the checkpoint no longer builds on it.
  The restored branch fails the questions that need it, until the retention has moved on.

**A file of keys that was deleted** under the running branch still stopped every backup. **Found by** deleting each kind of file on a real node. After the first backup has reported it, later ones read it through the handle that the branch has open (`TestAKeyFileThatWasDeletedStopsNoBackups`).

**Test.** `store.TestADamagedKeyStopsNoBackups`, and `TestABackupOfADamagedKeyFileHasEveryCountAndSaysWhatItLacks`, which spoils each block in turn. The same file has tests of the header, of which backup may replace which, and of what a restored branch answers.
`TestDamageToTwoRunsOfAKeyFileStopsNoBackups` and `TestDamageToTheHorizonsBaselineStopsNoBackups` failed before the second fix. `salvage_test.go` spoils 63 sets of blocks twice over, and each part of the horizon.

**Cost.** A bad block takes the text of up to 64 keys. The restored branch, like the original, is missing from the answers that need that text. `treetop backup` reads its file once more.
An earlier build refuses to restore a backup in which a binding has lost its rank, and does not say that one lacks part of a baseline. Making blocks again takes 4 bytes for each key of the file, for a moment.
