# Bug 1807: the oldest hour went while a question was under way

**How it showed.** `last=48h`, or a day against the one before, listed a healthy branch as not keeping the window if an hour turned while it was asked.

**Found by** a model testing the core, on real processes.

**Cause.** A branch kept a spare step for such a question, but no spare hour.

**Fix.** It keeps one. A model testing that found the same in `last=35d` at midnight, so it keeps a spare day too (bug 1859).

**Test.** `store.TestBaselinesKept`, which now demands that hour and day and allows their files, and `TestASpareMidnightIsKept`. The day was not tried again on real processes.

**Cost.** Two more baselines on the disk.
