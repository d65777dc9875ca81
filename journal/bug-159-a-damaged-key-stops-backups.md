# Bug 159: a damaged key stops backups (open)

**How it showed.** Once [bug 64](bug-64-one-damaged-block.md) was mended, a branch with a damaged file of keys went on counting, but every backup failed.

**Cause.** A key's text is nowhere else, and a restore takes no damaged file.

**Fix.** None has been tried. A backup would have to carry the counts without those texts, and say so.

**Test.** `store.TestADamagedKeyStopsNoBackups`, which is expected to fail.
