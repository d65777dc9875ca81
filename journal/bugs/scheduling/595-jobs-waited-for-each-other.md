# Bug 595: jobs that waited for memory waited for each other

**How it showed.** With `--memory 256` and no fault, 16 questions asked for 10,000 of 200,000 equal counts, with `wait=150s`. Seven were exact by 45 s. The coordinator was then idle until 150 s,
and the other nine came back incomplete, with healthy branches `late`. Small questions got 429 meanwhile.

**Found by** the tester of the fix of [bug 505](505-a-matcher-for-each-row.md), with real processes. The build before that fix has it too.

**Cause.** A round waits while the jobs other than the largest hold over half of the memory. Once the replies of earlier rounds had passed that, the largest waited too, and nothing could give memory back.

**Fix.** If no job that holds memory is under way, the one that holds most goes on (`schedule/memory.go`). With 32 questions, two runs of two had stood still, and now neither did.

**Test.** `schedule.TestJobsThatAllWaitForMemoryDoNotWaitForEachOther`.

**Cost.** None that we saw. To let any largest job go broke `TestAskersWhoMeetBetweenRoundsLoseNoBranchToMemory`.
