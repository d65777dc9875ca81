# Bug 136: a coordinator that has lost a report goes back to an older one

**How it shows.** A coordinator is killed while a branch is away. It then counts that branch at the last report that it had saved, which may be older than the one that the same question last used. `newest-report` makes no such exception.
The same can happen when a view is evicted or expires. The answer names the snapshot, which is the newest that the coordinator still knows enough about, and is true for it.

**Cause.** Views are saved now and then: with 2,400 branches, every two minutes for the view of all keys, and every eight for others.

**What was considered.** To keep the report, a view must be on disk before each answer leaves, with a report of every branch. To refuse older reports instead, such as those below the branch's mark, would leave nearly every missing branch unbounded
after a kill, which breaks `stays-bounded`. Neither is built, and the bug is open.

**Test.** `schedule.TestAKilledCoordinatorDoesNotGoBackToAnOlderReport`, which is marked as expected to fail.
