# Bug 581: A rotated log that was put back under the live name counted twice

**How it showed.** After a rotation somebody ran `cp access.log.1 access.log`, or unpacked last night's archive of the folder. The exact answer had 120 requests for 60, and the wrong top key.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** If the live file begins like a stretch that has been rotated, the shipper takes it that the server has written the same lines again. A server can do so only within one moment, but that was checked only for a live file that was shorter.

**Fix.** It is checked for any length (`isPutBack`), and the live file is doubted. Lines of one second, lines with no times, and a copy of only the first few still count again. Those are cases of [bug 475](475-edits-through-a-rotated-name.md).

**Test.** `ship.TestARotatedLogThatIsPutBackIsDoubted`.

**Cost.** The live file is not read until a person decides, or the next rotation comes. The doubt is false if both files begin with the same requests of one second, and the server's workers still write the same line to both in the next.

**Tests that are gone.** Commit `540b1430` took out `TestARotatedLogThatIsPutBackIsDoubted`.
