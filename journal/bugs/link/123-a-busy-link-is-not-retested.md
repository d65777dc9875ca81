# Bug 123: a busy link kept a low rate from a spoilt test

**How it showed.** A link of 2 Mb/s was throttled during its first test. It was still rated at 128 Kb/s two minutes later, because small calls filled its share.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** A long test waits until the link is quiet, since it may cost over half of an allowance.

**Fix.** If the first test shows much less than the roster, messages leave room for a second, a minute later, which then does not wait. Nothing is booked while the rate has fallen, since no long test is made then.
Later tests still wait until the link is quiet.

An earlier try of this was taken back, because the test filled the router's queue and a healthy call was silent for 1.64 s. With the fix of [bug 221](221-a-full-way-up.md) the tests of silence pass.

**Test.** `TestAShortFaultAtTheFirstTestDoesNotLast`.

**Cost.** On a link whose roster is too high, calls have 60% of an allowance less for one window, about a minute after each start. The second test then overflows the link for half a second, though it be busy ([bug 124](124-the-first-test-drops-packets.md)).

The second test now comes [only if a short one shows the link to be faster](../../decisions/link/460-a-short-check-in-place-of-a-second-test.md).
