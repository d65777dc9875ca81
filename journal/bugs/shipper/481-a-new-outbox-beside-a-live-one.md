# Bug 481: a new outbox went on beside an old one that was still alive

**How it showed.** A shipper was cut off with a batch under way, and its branch was restored. A second shipper started on the same log with an empty folder, and the first one came back. The exact answer had 60 requests for 30.
And if a shipper was started once on an empty folder after a restore, as before its disk is mounted, its real folder could ship no more.

**Found by** the tester of a fix of [bug 111](111-restore-under-a-new-outbox.md), with real processes. No build that was landed had it.

**Cause.** That fix let a new outbox take up the backup's bookmark while the branch still waited for the old producer. But the wait does not show that the old outbox is lost.

**Fix.** The change was undone. Such an outbox stops, as before, until a person decides.

**Test.** `ship.TestAnOutboxThatWasOutOfReachGoesOnAfterARestore`, with a real branch, fails with that change. It shows the second case.

**Cost.** That case of bug 111 stays open.
