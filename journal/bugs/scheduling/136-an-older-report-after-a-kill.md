# Bug 136: a coordinator that has lost a report goes back to an older one

**How it showed.** A coordinator was killed while a branch was away. It then counted that branch at the last report that it had saved, older than the one that the same question had last used.
So a leader that was known to have been overtaken could be `certain`. The same happened when a view expired, an hour after its last question, when memory was short, and after a power cut or a full disk.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** Views are saved now and then: with 2,400 branches, every two minutes for the view of all keys, and every eight for others. They are too large to save for each answer. And a report that was dropped left no trace, so an older one from another view took its place.

**Fix.** Before an answer leaves, the coordinator writes and syncs the *roof* of each of its reports: the snapshot, and a bound on the largest item. After a restart a roof takes the place of any older report.

- A report that is dropped, or gives way to another window's, leaves its roof in a *remnant*, unless the view of all keys has one as new. Remnants have a 32nd of the memory, and up to an eighth for the roofs that some branch's bounds rest on.
  The oldest are folded into *floors*: the newest forgotten snapshot of each branch, by counter and kind of question. No older report bounds the branch. Both are saved with the roofs.
- If roofs cannot be written, an empty file disowns the folder, and the next process drops all of it. So it does if a file of roofs is damaged. Saving is tried again every 10 s.
- If even that file cannot be made, the folder is disowned in etcd, or else the answer does not leave ([bug 220](220-a-disk-that-takes-no-change.md)).

**Holes in earlier fixes.** A view whose window had aged lost its files until its next question ended. Rewriting a view's roofs lost those of the reports that had stood in from other views.
After a restart, upkeep could overwrite a window's roofs with reports on the window before. A failed save was never retried. A refusal waited for the disk.

**Holes in the floors.** A floor could put a branch's only listing out of use, and leave it unbounded for every question: after 30 evictions in a small memory, or when it came back for a second after two hours away.
Such roofs are now kept until a newer report on all keys has come ([bug 224](224-a-floor-above-every-bound.md) is what is left).
And a floor from a false seq of 2^60 lasted for good, since marks hold no seq and no loss has to be accepted. A new process that is read below its floor now sets it back, and from then on only the last process's reports count.
Roofs that the branch sent with such a seq are dropped likewise.
A report on a window with an end passed its floor if its time was later, which a clock that was set back could bring about. That now holds only if the window had ended when it was read.

**Tests.** `test/e2e/bounds_roofs_test.go`, `engine/heads_test.go`, `schedule/saved_reports_test.go`, `schedule/records_forgetting_test.go` and `schedule/records_test.go`. The last mixes questions, evictions, sliding windows and kills at random; `-forgetful-lives` sets how many.
No test cuts real power.

**Cost.** Each ranking waits for a file and its folder to be synced. With 2,400 branches and k = 100 the file had 117 KB. A branch that is known only by its roof adds nothing to the lower bounds,
and its largest value to every upper bound, so few rows are certain until it is back. One that is below its floor has no upper bound, also for other questions of that kind.

**What is not claimed.** Each coordinator knows only its own reports, and keeps none from a question with `cold`, an `alpha` or `plan=tput`.
