# Bug 518: a failed check took `Treetop-New-Batch` from a batch

**How it showed.** Only the shipper's check that it is alone was cut off. Its next batch then came without the header, though it had never been sent. Nothing was miscounted, but the fix of bug 494 rests on that header.

**Found by** the tester of the fix of [bug 482](482-a-replaced-shipper-tried-again.md), with real processes. That tester also wrote this fix.

**Cause.** `Deliver` took any failed attempt for one that may have reached the branch.

**Fix.** Only an attempt that offered the batch counts.

**Rerun** on `0e3b8df` with a real shipper, branch and coordinator. A relay held one reply for over 5 s, so that the next batch needed a check, and cut off only that check.
The batch came with the header in 3 of 3 tries, and in none with the fix undone. The exact answer had all 60 lines.

**Test.** `ship.TestABatchIsStillNewAfterACheckThatFailed`.

**Cost.** None.

**Tests that are gone.** Commit `540b1430` took out `TestABatchIsStillNewAfterACheckThatFailed`.
