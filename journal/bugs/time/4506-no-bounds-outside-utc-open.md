# Bug 4506: outside UTC, a missing branch has no bounds in a window of days

**Found by** a model following up leads.

**How it shows.** The fleet's zone is not UTC, and a shop is off. A first question about over 48 hours has no upper bounds, though the shop was counted in that window. The answer says so, and no figure is wrong.

**Cause.** Recaps go by midnights UTC, and old windows by the fleet's. See journal 3550.

**To try.** Both ends must agree on the calendar for each recap. That changes what bounds rest on, and was not attempted.

**Test.** `TestABranchIsBoundedInAWindowOfDaysInAnyZone/Berlin`, which is expected to fail.
