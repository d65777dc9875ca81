# Bug 165: a question that had waited for etcd was refused late

**How it showed.** `treetop lab check --seed 9103`, with crowds and two coordinators, broke `refuses-soon`: [796 refusals took over a second](../../checks/252-the-seventh-check.md#on-the-merged-code).
One question took 72 s as etcd stopped, and two got a needless 503 as it returned.

**Found by** [the seventh check](../../checks/252-the-seventh-check.md).

**Cause.** Since [bug 102](102-a-question-that-started-again.md) a question first waited up to 2 s for a read of etcd. If the scheduler then had no room for it, the 429 was late, and if it had, the wait came on top of the deadline.
The 503s came of the coordinator's own edit, which its watch brought back before the write had returned, and which so passed for another's.

**Fix.** Giving 503 in place of the late 429 only broke `available` instead. Now a question waits beyond 0.4 s only while there are at most four in all, and beyond 0.1 s only among 64. Otherwise it goes to the scheduler, and the read goes on beside it.
News during such a question does not end it if [most branches](../fleet/017-cut-off-from-etcd.md) have replied first. The wait comes off the last round's time. The ledger knows its own writes by their digests.
Seed 9103 was run four times while the fix took shape, on 32 cores with a load average of 50 to 150. Two runs kept every promise. The two on the busiest machine broke `refuses-soon` 48 and 279 times,
by refusals of up to 2 s in a crowd. etcd had no fault at those moments.

**Those were the machine's.** The seed was run again with timers inside the coordinator, on the same 32 cores.

| Load average | Priority | Late refusals | The slowest, inside the coordinator |
| --- | --- | --- | --- |
| 64 to 102 | ordinary | 0 of 286 | 0.33 s |
| 225 to 391, two runs | ordinary | 557 of 1,062, and 349 of 1,795 | 2.9 s |
| 132 to 299, two runs | `nice -n -10` | 0 of 265, and 0 of 946 | 0.74 s in the first |

In the runs that failed, the late questions were waiting for the scheduler's lock. Its holder kept it for up to 0.83 s, and had a processor for at most 4 ms of that.
So a coordinator that is starved refuses late, as it does everything else ([bug 222](../../../docs/reference/known-issues.md)).

**Test.** `coordinator.TestAQuestionThatHasWaitedForEtcdIsNotRefused`, `schedule.TestAQuestionThatHasWaitedForEtcdEndsNoLater` and `roster.TestOnlyAnotherCoordinatorsChangeIsNews`.

**Cost.** While a read of etcd takes longer than that, a question in a crowd gets 503 if another coordinator's change arrives before both that read and the replies of most branches.

**Tests that are gone.** Commit `fe8ee133` took out `TestAQuestionThatHasWaitedForEtcdIsNotRefused`. Commit `88096316` took out `TestOnlyAnotherCoordinatorsChangeIsNews`.
