# Bug 5300: new lines were passed over as old

**Found by** a model testing the fix of [bug 5100](5100-a-file-read-again-was-a-gap.md).

**How it showed.** Lines got 200 and never counted, and answers were `exact`. Two logs had one name, and the quiet one lost its 30 next lines after it was read again. With one log, reading the rotated file again did not bring in its dropped last line.

**Cause.** A line next to one that had been passed over was looked up by offset and time, which another file of that name also had. More widely, a run's offsets were taken for proof, though a run may even have lines of two files.

**Fix.** Passing over is now only a guess until it is proved (`receive/reread.go`). Each run adds up its lines' sums. The lines that come again are added up too, and the same total proves that they are the very same lines. Answers wait for that, and after 40 s with no progress the lines' time is a gap. A neighbour now suggests only its own run, so both stories are exact.

The guess for lines of an earlier release is gone, since nothing can prove it.

| Other option | Why not |
| --- | --- |
| Only tie a neighbour to its own run | When two logs take turns, one run gets lines of both. |
| Undo bug 5100's fix | Each restart of Fluent Bit at a busy shop would be a gap. |

**Tests.** `TestNewLinesArePassedOverOnlyWithAGap` and `TestAFileThatIsReadAgainCountsOnceOrIsAGap` are models with two logs, dropped last lines and late lines. `TestAGuessThatIsNotProvedBecomesAGap` and `TestLinesThatArePassedOverAreAGapUnlessTheirWholeFileComesAgain` check the gap.

The real Fluent Bit, restarted with two files of 420,000 lines, was exact in one run of two. In the other, 480 lines counted twice, with a gap, probably a short request with no sample that came before its neighbours. Such a request now joins a run that is being read again, since a wrong guess is no longer silent. Two more runs were exact.

**Cost.** Forgotten lines are a gap if only a part of their file comes again, or if they first came to an earlier release. So an upgrade must compress the rotated log first. Once the outbox has forgotten any record, each costs about 0.2 µs on a busy machine, where bug 5100 measured 0.07.
