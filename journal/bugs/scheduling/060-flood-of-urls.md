# A flood of URLs

**How it showed.** At 20 million keys a branch refused every batch with a new key, so the shipper stopped for all keys. Once [a full branch](../../decisions/store/170-a-full-branch.md) counted such keys as `(other)`,
the answer was wrong instead: `exact (other)=100 /a=4 /b=2 /new=1`, where `/new` had 101 requests and was the true first.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**The cause.** `(other)` was an item like any other, and an answer was exact whenever every branch had answered.

**The fix.** What `(other)` gained in a window is no item. It is a bound on how much more any key may have had.

1. Each reply has that amount for each counter, as a level, and leaves `(other)` out. The store needs no new record for it: it knew already which batches left a counter out, and whether any was allowed
   to overflow. So folders and backups that overflowed earlier are covered, and a window between two floods is exact. Commit `368bc46` never overflowed.
2. The amount is part of a report's source. It therefore goes wherever the report goes: into kept answers, onto disk, and into the bounds of a branch that is away. A roof has it added in.
   A report that an earlier build saved gives no upper bound for a counter that it left out.
3. After the last round the proof adds the amounts to every upper bound, and the answer lists the branch. The plan and the scheduler still see a closed proof, so nothing is asked again or waited for.

A second reading found two holes. The store took `(other)` for unnamed traffic wherever a counter had a gap and an overflow was *allowed*, as it is in every batch of a shipper. So where visitors choose whole keys,
one request for the key `(other)` made a branch with room pass for full, for good. Now some batch must really have overflowed. And the Go client counted a full branch twice in an answer about one key,
so it could stay with a coordinator that reached under half of the fleet.

The five reasons are fixed, so the branch is `over_budget` with `"full": true`, and no wait is suggested. `unreachable` would make clients try another coordinator, and `behind` would send people to accept a loss.

**Tests.** `TestAURLThatIsNewToAFullBranchIsNotMissingFromAnExactAnswer`, `test/e2e/full_branch_test.go` for each kind of question, and `TestNoUnnamedTrafficMakesAVerdictWrong` for the proof.
`TestOneVisitorCannotMakeABranchThatHasRoomPassForFull` and `TestAFullBranchDoesNotHideThatMostAreUnreachable` show the two holes.
The store's simulated lives check the amount in the windows that they read. `treetop lab check --full` now recounts by the real keys. `test/e2e/full_branch_counting_test.go` fills a branch to the real limit.

**The cost.** One web client can make a branch's answers incomplete for as long as the branch is full, and those without a window until a retention has passed. Even a key that the branch has always had gets the wider bound.
A full branch sends one byte for each counter, and two more, on each page. A branch of `789d2df` does not send the amount. While it is nearly full, any counter that it has left out has no upper bound. [Bug 374](../store/374-an-old-branchs-overflow.md) covers one that has since been given room.
That commit was never released, and no release can do the same: `368bc46` refuses a batch for which it has no room, and its protocol 3 is not admitted.
