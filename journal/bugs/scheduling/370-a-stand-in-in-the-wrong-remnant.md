# Bug 370: an evicted stand-in took a question back to an older snapshot

**How it showed.** A missing branch was bounded by its own roof at seq 2. After a flood of new questions, the same question named it at seq 1.

**Found by** the tester of the fix of [bug 224](224-a-floor-above-every-bound.md), with real processes.

**Cause.** That fix let an evicted view drop its stand-in if any remnant had the same roof. But a remnant is found by the selection of the view that left it, which may be another prefix.
A real report has its own view or floor to speak for it. A branch's own roof has neither.

**Fix.** A stand-in that is on all keys goes to a remnant of all keys, and only such a remnant counts as having it. There is still one copy.

**Test.** `schedule.TestAnEvictedStandInStillBoundsTheQuestionsThatUsedIt`.

**Cost.** That roof then bounds the branch for every prefix, also where an older report was tighter.
