# Bug 2051: a paused machine was named by its slow clock

**How it showed.** A virtual machine was paused for an hour, was counted, and was lost before its time was corrected. Answers then named the wrong batches of it: `since_seq` was too high, and so was `seq` in a window that had ended.

**Found by** the model that fixed [bug 1502](1502-a-wrong-clock-leaves-a-branch-unbounded.md), as its limit. The test showed the wrong `seq`.

**Cause.** Where the two clocks disagreed, the record believed the branch's: for its doubted edges, and for whether a window had ended.

**Fix.** A snapshot that is dated over 30 s before it was asked for is slow, unless most of the other branches that are sampled are behind the coordinator too. The record then takes the step of asking, and no doubted edge.
At first it also gave the snapshot the time of asking. A model testing this fix showed that a fast coordinator then postdated `taken_at`, so that is the branch's own again.
The branch cannot decide this alone, since a fast coordinator looks the same to it.

**Test.** `e2e.TestAPausedMachineIsNotNamedByItsSlowClock`.

**Cost.** Such a branch has no upper bounds in windows with an edge since its last agreement. Nor has the only connected branch of a fast coordinator, since nothing tells those two apart. Other replies cost one more comparison.
