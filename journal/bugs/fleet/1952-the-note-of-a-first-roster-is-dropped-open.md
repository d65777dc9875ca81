# Bug 1952: the note of a first roster is dropped (open)

**How it showed.** A fleet that had had only its first roster got its folder back from the wrong copy, an earlier trial's. No branch showed a stamp, and the answer was exact without one of them.

**Found by** a model testing the later mends of headquarters.

**Cause.** `DropFalseStart` deletes a note with only a first roster, since a start on an empty folder that is given up leaves such a one.

**Fix.** None was tried. It could drop only the note of a folder that was refused.

**Test.** `e2e.TestANoteOfAFirstRosterOutlivesTheWrongFolder`, which is expected to fail.
