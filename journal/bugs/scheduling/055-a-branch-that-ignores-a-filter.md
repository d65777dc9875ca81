# Bug 55: a branch that ignored a filter got an honest one listed as missing

**How it showed.** One branch listed a large item that the question ruled out. The answer listed the slowest honest branch as `over_budget`.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The proof will not list such an item, so it stayed open with nobody missing, and the plan then blamed the slowest link. The liar passed in two ways.
A key in a reply was held against the prefix but not the filter. And a branch that sent only the id was never asked for the key, if the coordinator knew it from another view.

**Fix.** `Request.Read` holds every key against the filter too. A query treats a key that its selection rules out as unknown, and so asks a branch that claims the item. That branch is refused whether it sends the key or withholds it.

**Test.** `test/e2e/answers_ignored_filter_test.go`.

**Cost.** The coordinator runs the filter over each key that it receives. With a `depth` it cannot, since a group's text need not pass the filter. A branch that lies there is believed, like any that lies about its own counts.
