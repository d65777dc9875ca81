# Bug 366: a suspended coordinator took restarted branches for steady

**How it could show.** A coordinator's machine is suspended, and wakes cut off from etcd. Meanwhile a change was confirmed, and its witnesses restarted on old disks. They seem to have run since the last read of etcd, and make a majority.

**Found by** the tester of the fixes to the fleet's state, by reading. It was not run with a real suspension.

**Cause.** The age of the read was measured on the monotonic clock, which stands still in a suspension. The branches' running times do not.

**Fix.** The read is as old as the monotonic clock or the wall clock says, whichever is more. A pause that stops both is a part of [bug 196](196-witnesses-that-deny.md) that stays open.

**Test.** `roster.TestTheLastReadAgesWhileTheMonotonicClockStandsStill`.

**Cost.** If the wall clock jumps ahead while etcd is down, branches that started within that jump before the last read count as restarted.

**Tests that are gone.** Commit `88096316` took out `TestTheLastReadAgesWhileTheMonotonicClockStandsStill`.
