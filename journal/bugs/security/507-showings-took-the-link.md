# Bug 507: showing a stamp to several outdated coordinators took most of a link

**How it showed.** Outdated coordinators with an old `coordinator.pem` refused a branch on 128 Kb/s. With two of them its way up carried 53% for 20 s, and with four 85%. No answer was wrong.

**Found by** the tester of the fix of [bug 504](../fleet/504-put-back-between-two-dials.md), with real processes. That tester also wrote this fix.

**Cause.** That fix had the stamp shown after nearly every dial, to each coordinator, and the share does not pay for those handshakes.

**Fix.** The short pause is only for a branch that dials one address. With four coordinators the case now takes 47%, and with one 44%.

**Test.** `enrol.TestOneOfSeveralOutdatedCoordinatorsIsShownTheStampOnceAMinute`.

**Cost.** A case of bug 504 is open again for a branch that dials several addresses. Since the second fix of that bug, it needs an earlier build.

**Tests that are gone.** Commit `0e3f6ea8` took out `TestOneOfSeveralOutdatedCoordinatorsIsShownTheStampOnceAMinute`.
