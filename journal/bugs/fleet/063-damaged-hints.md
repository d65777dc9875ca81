# Bug 63: damaged hints stopped a coordinator

**How it showed.** A record of hints that did not parse kept every coordinator from starting.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** It was read like the roster, although hints only say which views to keep warm.

**Fix.** Such a record counts as empty, and the next write replaces it.

**Test.** `test/e2e/views_hints_test.go`.

**Cost.** None.
