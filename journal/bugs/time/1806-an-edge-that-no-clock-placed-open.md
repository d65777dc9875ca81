# Bug 1806: an edge that no clock has placed leaves a branch unbounded (open)

**How it showed.** A branch boots with a wrong clock, and counts before it learns the time. A window that starts or ends in that spell has no upper bounds, though the branch has been counted since.

**Found by** a model that sought why the lab's check had broken `window-bounded`. But the lab restarts only the program, which keeps its timeline, and boots no machine. [Bug 2150](2150-a-step-across-the-true-time.md) breaks that rule in the same way, so the judge has no exception for this one.

**Cause.** The branch cannot say which batches came before the edge, and a snapshot must name a `since_seq`.

**Fix.** None, and no code was tried. The way of [bug 1502](1502-a-wrong-clock-leaves-a-branch-unbounded.md) would give true bounds, but only a wrong clock could name the batches. A fix needs a snapshot that gives a range for its start, which changes the answer's format.

Further edges ([4506](4506-no-bounds-outside-utc.md)) do not help, since each must be a true `since_seq`. Two runs in which a batch came just before and just after the edge leave the same disk, so no snapshot can name it. The same holds for [2060](2060-a-fast-coordinators-only-branch-open.md).

**Test.** `e2e.TestABranchThatBootedWithAWrongClockIsBoundedInAWindow`, which is marked.
