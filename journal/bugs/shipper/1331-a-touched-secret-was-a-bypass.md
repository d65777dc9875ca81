# Bug 1331: a touched secret was a bypass

**How it showed.** `chmod-is-a-bypass`: a `chown` of an include that the keeper may not read gave a lasting gap. So did the renewal of one that the keeper had read, and the shipper could not.

**Found by** a model testing the mends of logs.

**Cause.** Since 1308 any change of the inode counted. Since 1307 the shipper looks too, and it knew nothing of what the keeper had read.

**Fix.** At each look that finds no bypass, the keeper notes each file's real path, size and time of writing in an attribute of the spool ([1650](1650-settings-that-no-look-had-seen.md)). Neither doubts a file that is still so. The shipper gives the keeper 15 s to read a changed one.

**Test.** `setup.TestAChmodOfASecretIncludeIsNoBypass` and `TestAShipperDoubtsASecretIncludeOnlyIfNoKeeperHasReadIt`.

**Cost, and what is left.** New text that neither may read is still a gap, since it may say `access_log off`. To let the keeper read every file would give it the machine's keys.
