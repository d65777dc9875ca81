# Bug 1952: the note of a first roster is dropped

**How it showed.** A fleet that had had only its first roster got its folder back from the wrong copy, an earlier trial's. No branch showed a stamp, and the answer was exact without one of them.

**Found by** a model testing the later mends of headquarters.

**Cause.** `DropFalseStart` deletes a note with only a first roster, since a start on an empty folder that is given up leaves such a one.

**Fix.** The note now has its roster's digest, and is dropped only if that very roster is in force. Any other vetoes a lone store.
In etcd a veto would stop a healthy fleet for one machine's false start, so only that coordinator's start is refused, with advice.

**Not chosen.** To drop only the note of a refused folder would not do: a false start that no branch dials is never refused.
Nor is it enough that the store has once had that roster, as a trial's may have.

**Test.** `e2e.TestANoteOfAFirstRosterOutlivesTheWrongFolder` and `TestTheNoteOfAFalseStartWithAnotherRosterStopsOnlyItsCoordinator`.

**Cost.** A false start with another roster than the fleet's, on a machine that had no note, leaves the same bytes as this loss. It now needs the note deleted, or `accept-roster`.
