# Bug 197: a coordinator whose seat the others do not know (open)

**How it shows.** A coordinator is cut off from etcd, with most branches. Another confirms a change without waiting for it, and no branch of that majority hears of the change. The first answers without it.

**Cause.** A change waits only for [the seats](../docs/fleet-state.md#seats) that its coordinator knows. It knows none for the first in three cases.

- etcd was wiped, and no running coordinator has the seat in its folder.
- It was started on a copy of the first one's folder, and so ended that seat as its own earlier one. The first takes it again as soon as it reaches etcd.
- One of the two runs a build from before seats. Such a pair is as it was before [bug 17](bug-17-cut-off-from-etcd.md) was fixed.

**Why it stays.** In the first case the second coordinator sees what it would see in a new fleet, and in the second what it would see after a plain restart.
To be safe in those, every change would need half of the branches: a new fleet could confirm no roster, and a fleet that is off at night no revocation.

**Test.** `roster.TestACoordinatorWhoseSeatIsUnknownHoldsUpAChange`, marked as expected to fail, has the first two cases.

**Meanwhile.** Give each coordinator its own folder, and finish an upgrade before you change the roster.
