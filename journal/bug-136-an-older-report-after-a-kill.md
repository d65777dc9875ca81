# Bug 136: a coordinator that has lost a report goes back to an older one

**How it showed.** A coordinator was killed while a branch was away. It then counted that branch at the last report that it had saved, older than the one that the same question had last used.
So a leader that was known to have been overtaken could be `certain`. The same happened when a view expired, an hour after its last question.

**Cause.** Views are saved now and then: with 2,400 branches, every two minutes for the view of all keys, and every eight for others. They are too large to save for each answer.

**Fix.** Before an answer leaves, the coordinator writes the *roof* of each of its reports: the snapshot, and a bound on the largest item. After a restart a roof takes the place of any older report.
A view does not expire while it has the newest report of a branch that is away.

**Tests.** `coordinator/roofs_test.go`, `schedule/newest_bound_test.go`.

**Cost.** Each answer waits for one file to be written, for at most a second. With 2,400 branches and k = 100 it had 117 KB, and took 12 ms to make on a busy machine. After a kill, a branch that is away and is known only by its roof adds nothing to the lower bounds,
and its largest value to every upper bound. Few rows are then certain until it is back.

**Still open.** A coordinator that is short of memory drops reports, and may then use an older one. Keeping roofs in their place would take memory for each branch in each view, just when there is none.
`schedule.TestAViewThatIsEvictedDoesNotTakeABranchBackToAnOlderReport` shows it, and is marked as expected to fail.
The roofs are not synced, so a power cut can lose the last ones, as can a disk that is full or hangs. In each case the answer names its snapshot, and is true for it.

**Holes in the fix.** A view whose window had aged lost its files when its next question began, and got new ones only when that ended. Its roofs now move with it (`TestAViewThatHasAgedKeepsItsRoofsOnDisk`).
And a refusal waited for the disk as an answer does, which it no longer does. The simulation now sends and saves roofs, so `TestPromises` holds them against the truth.
