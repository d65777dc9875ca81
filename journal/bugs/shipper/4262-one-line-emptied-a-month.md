# Bug 4262: one line out of order emptied an imported month

**Found by** a model testing inputs.

**How it showed.** varnishncsa dates a download by its start. One from 23:57 on 30 November came after a line of December, and December was incomplete with 0 of 21 requests. A line of 1970 did the same.

**Cause.** The import took each file to be in order, and a branch adds nothing to a window that has a line of another.

**Fix.** The survey notes how far each file is out of order. Lines that stand behind the edge of a later window are found beforehand, and counted when the import reaches their time. One from before the branch's earlier counts is a gap, which costs only its own window. A saved run says whether it was made so, so that an earlier release's gives the same batches again.

**Test.** `TestAnImportPutsLinesInTheirOwnDaysWhateverTheirOrder`.

**Cost.** A file that is a minute or more out of order is unpacked once more. With over 500,000 such lines the import asks for a sorted file, before it counts any.

**A model testing the fix** found two holes. The search for late lines passed over a file that had been rotated, and the next run took those lines for sent: it now fails. And a line that a later run added could be older than another file's: it is now a gap too, if it is of an earlier day. Making gaps of the same day's failed `TestAResumedImportTakesLateLines`: a buffered log would then cost the totals their exactness. Those lines count, and leave their hours incomplete.
