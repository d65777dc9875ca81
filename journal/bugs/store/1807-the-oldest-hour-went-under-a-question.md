# Bug 1807: the oldest hour went while a question was under way

**How it showed.** `last=48h`, or a day against the one before, listed a healthy branch as not keeping the window if an hour turned while it was asked.

**Found by** a model testing the core, on real processes.

**Cause.** A branch kept a spare step for such a question, but no spare hour.

**Fix.** It keeps one. There is no spare day, which is bug 1859.

**Test.** `store.TestBaselinesKept`, which now demands that hour and allows its file.

**Cost.** One more baseline on the disk.
