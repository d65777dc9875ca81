# Bug 17: a coordinator that was cut off from etcd answered on an old roster

**How it showed.** It called answers exact without a branch that another coordinator had confirmed, and counted a revoked branch. A short pause had the same effect.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** It learned of changes only from its watch on etcd.

**Fix, first part.** The stamps of [bug 5](005-coordinator-with-an-old-disk.md). A change leaves its stamp with the connected branches, and every first reply shows a stamp that is new.
The coordinator reads etcd before each question. If it cannot, and learns of another's change during the question, that gets 503 ([bug 102](../scheduling/102-a-question-that-started-again.md)).

That left a coordinator none of whose branches had the stamp. It saw just what it would see if etcd were down.

**Fix, second part.** Two quorums that must meet (`roster/seat.go`, and [Seats](../../../docs/internals/fleet-state.md)). Each coordinator registers in etcd, with the branches on its roster.
A change is in force at once, but is confirmed only when every other coordinator has read it, or enough of that one's branches hold the stamp.
A coordinator that cannot read etcd answers only when more than half of its branches have replied since the question arrived.

The half is counted on the other coordinator's roster, which may be many versions old. A majority of the new roster could be all newcomers, whom it would not admit.
A branch that is seen to have lost its disk during the cut has no vote, since it may have lost the stamp.

**Holes in that, found later.**

- Half of the branches met a majority in just one, so one rogue or one old disk could hide a change. From four branches on it now takes one more than half.
- A witness with an old disk had no vote while it was behind, but got it back by a replay, which brings back no stamp.
- The only coordinator was let off the majority ([bug 195](195-no-longer-alone.md)). So were reads of the roster, the revocations and standing answers.
- Each start left a seat for 14 days. Enough crashes would have made the record too large for etcd, and then no coordinator could start. It is now bounded.
- A coordinator whose clock was 14 days behind another's relied on a seat that the other had dropped. It now sees that from the other's seat.
- A question that arrived just before etcd came back had nothing read etcd for it, and got 503 if most branches were away.

**What cannot be had.** A dead coordinator looks like one that is cut off with most of the branches. So while one is dead and most branches are away, a change is not confirmed.
That is [bug 199](199-a-dead-coordinators-seat.md), and the price in answers is [198](198-no-answer-without-a-majority.md). [196](196-witnesses-that-deny.md) and [197](197-an-unknown-seat.md) are where the quorums fail.

**Test.** `test/e2e/etcd_partition_test.go`, `test/e2e/etcd_freshness_test.go`, `test/e2e/roster_witness_test.go` and `test/e2e/roster_witness_wait_test.go`. `roster/seat_test.go` tries every split of some small fleets.

**Cost.**

- Without etcd, a coordinator gives 503 while half of the branches or more are away, once the roster changes elsewhere, and after 7 days.
- Without etcd, a question with `where` or `max_age` has every branch polled, each at most four times a second.
- A change takes a round trip to the branches, and one more write to etcd by each coordinator. One that cannot be confirmed takes up to 8 s to say so.
- Each coordinator rewrites a record once a minute, which has 11 bytes for each branch.

**Tests that are gone.** Commit `88096316` took out `roster/seat_test.go`.
