# Bug 1502: a late request or a wrong clock left a branch unbounded

**How it showed.** A branch was counted after a window had begun, and then went missing. The window had no upper bounds if each request since its start, or since its end, took over 30 s to arrive or came from a coordinator with a wrong clock. The lab's judge waived both: without the waiver for the clock, eight records broke `window-bounded` 11 times in 300.

**Found by** the lab's check, and by a model reading the judges' waivers.

**Cause.** No second clock had confirmed the window's edge. The branch told it as doubted, and the coordinator threw that away.

**Fix.** The record keeps doubted edges. Bounds for such a window cover every batch from the last confirmed edge before it, or else from the first, to the snapshot, and add nothing to `lower`. So they hold wherever the edge really was. The answer names the batches by the branch's own clock, on which two clocks have agreed earlier in that boot. Both waivers are gone.

**What is left.** A paused virtual machine was named wrongly, until [bug 2051](2051-a-paused-machine-was-named-by-its-slow-clock.md). A branch that has met no right clock since its boot tells no edges, which is [bug 1806](1806-an-edge-that-no-clock-placed-open.md).

So is an edge between a boot with a wrong clock and the first contact. An earlier edge would bound it, but there no clock can name a `since_seq`, and a false one is a wrong answer. The judge demanded bounds there if the branch had served a wider window, and so failed one of six new runs, as it did before this fix. An exception for that hid [bug 2150](2150-a-step-across-the-true-time.md), and is gone.

At first we demanded a confirmed edge before the doubted one. One of three mixed runs then broke `window-bounded` (seed 1873), after a loss and a coordinator's restart with a wrong clock. We infer that it had none, but could not replay that.

**Test.** `e2e.TestABranchIsBoundedInAWindowInWhichAWrongClockHeardIt` and `outline.TestADoubtedEdgeIsBoundedWhereverItReallyIs`. `TestALateRequestTakesNoConfirmedEdgeAway` demanded no bounds at a doubted edge. It now demands that such an edge is bounded, and not confirmed.

**Cost.** None while edges are confirmed. A recap's id now covers its doubted edges, so between releases such a recap is sent whole.
