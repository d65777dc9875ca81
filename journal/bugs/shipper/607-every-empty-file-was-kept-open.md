# Bug 607: The shipper kept every empty rotated file open

**How it showed.** With 2,000 empty rotated files, an idle shipper took 43% of a core and held 2,014 descriptors. With 720 and a limit of 1,024, it logged "too many open files".

**Found by** a tester, with real programs. The fix of [bug 551](551-a-file-deleted-while-the-shipper-waits.md) caused it.

**Cause.** Each rotated file with no requests was kept open, and compared with every name at each look.

**Fix.** Only the 16 newest are. The tester then measured 5% and 30 descriptors.

**Test.** `ship.TestOnlyTheNewestEmptyFilesAreKeptOpen`.

**Cost.** A file that the server still writes to after 16 newer empty ones can hide a deleted one, as before that fix.

**Tests that are gone.** Commit `540b1430` took out `TestOnlyTheNewestEmptyFilesAreKeptOpen`.
