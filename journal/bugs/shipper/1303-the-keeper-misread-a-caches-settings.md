# Bug 1303: The keeper misread a cache's settings

**How it showed.** Each gave an exact answer. The first counted 40 requests for 20, and the others 5 for 305.

| Case | Cause | Fix |
| --- | --- | --- |
| The spool's include in the `http` block (`spool-included-twice`) | It asked only whether a block names the spool. | A set-up refuses a block that names it twice, and later that is a gap which nobody can accept. The same holds at Squid. |
| A bypass at a server whose namesake was accepted (`namesake-server-bypass-accepted`) | A server was known by its name. | An accepted entry excuses one block, and a server's has its ports. |
| An editor's hidden file among the sites (`swap-file-blinds-keeper`) | Go's wildcards match a leading dot, and C's do not. | Ours now match as the caches' do. |
| An include that only root may read (`unreadable-include-blinds-keeper`) | One failure hid every file, and passed for no bypass. | The other files are read. One that may not be read is a gap if it has changed since the last set-up. So is one that cannot be parsed, once the cache loads it. |

**Found by** a model testing the fixes to logs and spools.

**Test.** `setup.TestBypasses`, `TestWhatWasAlwaysLeftOutIsNoGap`, `TestAFileThatCannotBeReadHidesNoBypass` and `TestASetUpRefusesToWriteEachLineTwice`.

**Cost, and what is left.** After a change to a secret include, somebody must run the set-up again, or let the group `treetop-spool` read it. A folder that the keeper may not enter is [2224](2224-settings-in-a-hidden-folder-changed-unseen.md).
