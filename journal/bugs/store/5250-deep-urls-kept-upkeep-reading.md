# Bug 5250: a few deep URLs kept upkeep reading all keys

**Found by** a model testing a branch's faster reads. No release had it.

**How it showed.** A branch of 2.4 million keys had 40 URLs with 2,000 slashes before a query. After a start it took 80% of a core for 3.5 minutes, held one snapshot, and indexed no words. No answer was wrong.

**Cause.** A path brings all the directories above it, however few levels [the ready tree](../../decisions/store/5000-directories-kept-ready.md) is to have. Those were not counted as the paths' cost,
so each try kept the paths and gave up one level of a thousand. Keys with a wide directory at each level could do the same without any query.

**Fix.** Those directories count against the paths. A tree that cannot have every level has at most 12, which bounds the tries for any keys. Each try has its own snapshot.

**Test.** `store.TestTheReadyTreeTakesFewTries`, which took 156 tries before. The finder's branch is now calm within 15 s.

**Cost.** Where not every level fits, a first question below level 12 reads the keys.
