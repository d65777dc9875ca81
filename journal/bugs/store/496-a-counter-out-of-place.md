# Bug 496: a counter in the wrong place shut a folder out for good

**How it showed.** A branch that had not used `misses` or `bytes_missed` was given a new counter before them. It started, and took a batch. With the right order it then refused to start, and so did its next backup.

**Found by** the tester of the fix of [bug 492](492-a-mistyped-counter-stayed.md), with real processes. That tester also wrote this fix.

**Cause.** That fix let any unused counter take any name, even one that the folder had in another place.

**Fix.** A start is refused, as it was before, if the old name is still in the list, the new name was in it already, or the old name is a default one.

**Test.** `store.TestAnUnusedCounterIsNotRenamedByAMistakeOfOrder`.

**Cost.** Two added counters that were given in each other's places cannot be mended, as before bug 492's fix.
