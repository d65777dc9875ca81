# Bug 65: too many producers put a branch out of every answer

**How it showed.** Producers that all began at once, or opened with a gap, got past the branch's limit. Coordinators then refused its standing for good. So they did after 3,000 starts with anonymous batches and no link.
A branch that was at the limit also refused the name under which a known producer reports a loss, so that producer could send nothing.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The limit was checked before a request was queued, and not at all for a name that was owed. Each start made a new anonymous name.

**Fix.** The committer checks the limit, and counts the names that are owed. A gap from a name that has no room still gets 409, and is recorded under one name for all. Anonymous batches have a single name ([bug 22](022-anonymous-batches-hidden.md)).

**Test.** `test/e2e/producers_debts_test.go`, `test/e2e/producers_new_test.go` and `test/e2e/producers_limit_test.go`.

**Cost.** A new producer is refused only after its body has been read. A gap that had no room needs `accept-loss`.
