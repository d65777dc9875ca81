# Bug 308: after a downgrade, old traffic was read as new

**How it showed.** It was seen only in a test. Build `fb008bc` writes its shorter note over the front of the file `traffic`, and leaves the rest.
If it was upgraded again within 20 s of a note, the new build read the old figures of the way down under the new date. The branch could then wait up to 20 s for nothing.

**Found by** reading the fix of [bug 122](122-quick-restarts.md).

**Cause.** Nothing tied the end of the note to its front. With [bug 306](306-a-restart-with-the-coordinator.md) the end also has a rate, and an old one could have gone beyond the share.

**Fix.** The note ends with its date again. If the two dates differ, only the fields that `fb008bc` writes are read.

**Test.** `TestWhatAnEarlierBuildLeftOverIsNotRead`.

**Cost.** Eight bytes in the file.

**Tests that are gone.** Commit `2ee45b37` took out `TestWhatAnEarlierBuildLeftOverIsNotRead`.
