# Bug 2504: the judge began a window before a slow clock had

**How it showed.** `TestFleetKeepsItsPromises` broke `window-bounded` with seed 381882398. A branch was counted 0.31 s after a window began, was cut off 0.27 s later, and then had no bounds in that window.

**Found by** a full run of the tests.

**Cause.** The branch's clock was 0.67 s slow, which is within what the lab's fleet tolerates. By that clock, which places its batches, it had left before the window began. The rule `windows` forbids a bound from a snapshot before the window, so the two rules could not both be met.

**Fix.** Such a reading is no witness if its own `taken_at` is before the window, and its clock may be that slow. That allows at most twice the tolerance, which is an edge's precision in [the manual](../../../docs/reference/time.md).
A model that had not written the change read the record. It agreed that the judge was wrong, found our first rule too loose in two ways, and wrote this one. The same record passes, with 43 of its 45 tests of the rule.

**Test.** Three stories of `TestJudge` about a slow clock, of which two must still be broken.
