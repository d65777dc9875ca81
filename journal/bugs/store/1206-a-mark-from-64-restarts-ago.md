# Bug 1206: a mark from over 63 restarts ago reopened a loss

**How it showed.** A coordinator that had been away for that long came back after a replayed loss. The branch took it for a second one, and waited for its producers.

**Found by** the model that fixed bug 970, as its limit. It was shown on a real branch in a test's process.

**Cause.** The note is written with every batch, so it has only the last 64 runs.

**Fix.** Once there are more, `IDENTITY.progress.runs` has all that the folder remembers, which is 16,384. It is written when a run starts or a repair ends, and counts only beside a note of its lineage.
In the note itself they would add 45 bytes to each batch for each restart. A time in each run's id would need no list, but a wrong clock could then hide a loss.

**Test.** `branch.TestAMarkFromAnyNumberOfRestartsAgoIsNoNewLoss`, through two lost folders.

**Cost, and what is left.** One more synced file in each run after the 64th, and one comparison for each note. If the note is lost too, three restarts can still do it: the mark's few points cannot tell an ancestor from a spare disk.
