# Bug 83: a lowered rate in the roster was ignored

**How it showed.** A branch went on sending at its earlier `kbps`.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The rate was taken from the roster only once.

**Fix.** `Fleet.Enforce` gives each connection the roster's rate after every change, and the branch obeys it.

**Test.** `test/e2e/roster_rate_test.go`.

**Cost.** None.
