# Bug 4506: outside UTC, a missing branch has no bounds in a window of days

**Found by** a model following up leads.

**How it shows.** The fleet's zone is not UTC, and a shop is off. A first question about over 48 hours has no upper bounds, though the shop was counted in that window. The answer says so, and no figure is wrong.

**Cause.** Recaps go by midnights UTC, and old windows by the fleet's. See journal 3550.

In any zone, a month that began over 35 days ago had none either.

**Fix.** A recap also has *further edges*: the starts of the branch's own days and months that are off the UTC grid, each with its time. So the two ends need not agree on the calendar. They travel only with a full list of edges. Outlines still go by UTC days, so these bounds are loose.

**Test.** `TestABranchIsBoundedInAWindowOfDaysOrMonthsInAnyZone`, and `outline.TestRecordsAgreeWithBruteForce`.

**Cost.** Outside UTC, a full recap has about 300 bytes more, and is sent once more each day. In UTC it has about 90 more. These sizes are estimates. A recap of a 40-day store took 74 to 87 µs to make, against 66 to 74 before (`BenchmarkRecap`, three runs each, on a busy machine).
