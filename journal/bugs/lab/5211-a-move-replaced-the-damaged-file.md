# Bug 5211: a move replaced the file that a test had damaged

**Found by** CI: `TestTimedBackupsGoOnAfterDamageAndSayWhatTheyLack/tail` failed once, since later backups were called whole.

**Cause.** The test sends the same keys twice. If the first move ends before the second batch, a second move follows, and replaces the damaged file.
We forced that order six times. Each time the file was gone, and an exact answer had all 5,000 keys with the right sum. So the backups were whole, and the test was wrong.

**Fix.** The test waits until the keys have left memory before it damages the tail. Its workload and checks are the same. A model that did not write the change found it as strict.
