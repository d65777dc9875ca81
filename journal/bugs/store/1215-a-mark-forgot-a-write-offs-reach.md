# Bug 1215: a mark forgot how far back a write-off reached

**How it showed.** A batch with a gap or late lines was lost and written off. The same backup was restored again without the note, and that window became exact (`second-lost-machine-forgets-flaws`).

**Found by** a model testing the fix of [bug 1210](1210-a-mark-did-not-show-late-lines.md).

**Cause.** Only a producer's claim said how far back its batches had reached, and the folder that wrote them off never had them.

**Fix.** An acceptance puts the batch after which its loss begins among the tip's losses, which every later disk passes on. A hindsight would not do: its producer may send nothing more, and a replay takes it back.

**Test.** `TestAMarkShowsHowFarBackAWriteOffReached`.

**Cost.** A backup that has no batch from after the acceptance loses every window from that flaw to its repair, and not only the flaw's own.
