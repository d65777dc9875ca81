# Bug 1331: a touched secret is a bypass (open)

**How it showed.** A spool has a needless gap. A file of nginx's settings that the keeper or shipper cannot read is renewed, or gets a `chown` or `chmod`.

**Found by** a model testing the mends of logs.

**Cause.** Since 1308 any change of its inode counts, so that a file moved into place does. Since 1307 the shipper looks too, though a keeper may have read the file. The bugs that those mended were silent, so both stay.

**Fix.** None has been tried.

**Test.** `TestAChmodOfASecretIncludeIsNoBypass`, which is expected to fail.
