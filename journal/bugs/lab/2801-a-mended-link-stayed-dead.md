# Bug 2801: the emulator kept a mended link dead for two minutes

**How it showed.** `lab check --seed 970676329 --branches 8 --coordinators 2 --faults 40 --answers 500` broke `recovers` once. After 7 s of `throttle`, from 239 Kb/s down to 1, a branch was not connected for over two minutes. With `--only throttle`, `e805e1da` took 118 s.

**A wrong guess.** Dials are paid from the allowance of the learned rate, so that seemed to be what held them up. But the branch was dialling all the time. Its last throttle began at 52.795 s, and it connected 119.99 s later. That is the queue's limit: ten full packets at 1 Kb/s.

**Cause.** The emulator gave each packet its time as it entered, and no later packet may overtake it. So the link was still dead when the record called it mended. [Journal 183](../../decisions/link/183-faults-on-the-slowest-links.md) had mended that in the simulation only.

**Fix.** A change of shape now hastens the queue by the same rule, `netmodel.Line.Hasten`. Packets that are due within 2 s keep their times. The others drain at the new rate, in order, and none is dropped. The product, the judge and its limits are unchanged.

**Test.** `emulator.TestAMendedLinkDrainsAtItsNewRate`, which took 96 s without it.

**Cost.** A check no longer has these unrecorded outages of up to two minutes. Its longest fault of a link is 7 s, or three of those in a flap.
