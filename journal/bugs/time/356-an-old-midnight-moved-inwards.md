# An old local midnight was moved inwards

**How it showed.** In Tokyo, `--since 2027-01-02 --until 2027-01-03` ran from 09:00 to 09:00, and so left out nine hours of that day. The help says that a window is widened.

**Found by** a check of the command line in several time zones.

**The cause.** Beyond 48 hours ago branches keep only midnights UTC. A local midnight went to the nearest one, so that days would not overlap.

**The fix.** Such an end moves outwards like any other, in the command line and in the console.

**Test.** `window.TestResolve`, in which Oslo's old day had been expected to lack its first hour.

**The cost.** Outside UTC, one old day takes two days UTC, and the windows of neighbouring days overlap. Give times in UTC for days that add up.
