# Bug 17: a coordinator that was cut off from etcd answered on an old roster (partly open)

**How it showed.** It called answers exact without a branch that another coordinator had confirmed, and counted a revoked branch. A short pause had the same effect.

**Cause.** It learned of changes only from its watch on etcd.

**Fix.** The stamps of [bug 5](bug-05-coordinator-with-an-old-disk.md). A change is confirmed only once the connected branches have its stamp, or after 3 s, and every first reply shows a stamp that is new. The coordinator checks before a question and after it (`coordinator/current.go`). It reads etcd before each question. If it cannot, and learns of another's change during the question, that gets 503 ([bug 102](bug-102-a-question-that-started-again.md)).

A first version started such a question again, but only in a question's first 6 s, so a question that outlasted a longer cut was exact on the old roster. It also gave the second attempt a whole new `wait`, and three paths went round it: `max_age` served a revoked branch's counts, `/metrics/standing` went on exporting, and a join did not wait for witnesses of its revocation.

**Still open.** If no branch that the cut-off coordinator reaches has the stamp, it answers on the old roster. It sees just what it would see if etcd were down, and answers are promised then. The only cure is to give up that promise, or to refuse every change, revocations too, while any branch is out of reach. Meanwhile, send questions to a coordinator whose `treetop_ledger_up` is 1.

**Test.** `coordinator/cut_off_from_etcd_test.go`, `enrol/join_witnessed_test.go`, and `coordinator/late_news_test.go`, where the open case is marked.

**Cost.** A coordinator without etcd stops answering once the roster changes elsewhere. A change takes a round trip to the branches.
