# Bug 1952: the note of a first roster is dropped

**How it showed.** A fleet that had had only its first roster got its folder back from the wrong copy, an earlier trial's. No branch showed a stamp, and the answer was exact without one of them.

**Found by** a model testing the later mends of headquarters.

**Cause.** `DropFalseStart` deletes a note with only a first roster, since a start on an empty folder that is given up leaves such a one.

**Fix.** Such a note now has a digest of each branch's name and labels, and is dropped only if the roster in force has them all. Any other vetoes a lone store.
In etcd a veto would stop a healthy fleet for one machine's false start, so only that coordinator's start is refused, with advice.

**Not chosen.** To drop only the note of a refused folder would not do: a false start that no branch dials is never refused.
Nor is it enough that the store has once had that roster, as a trial's may have.
At first we demanded the very same roster. That stopped the usual false start, whose file is from before a branch was added.

**Test.** `e2e.TestANoteOfAFirstRosterOutlivesTheWrongFolder` and `TestTheNoteOfAFalseStartWithAnotherRosterStopsOnlyItsCoordinator`.

**Cost.** A false start with a branch or a label that the fleet lacks, on a machine that had no note, leaves the same bytes as this loss. It now needs the note deleted, or `accept-roster`.
