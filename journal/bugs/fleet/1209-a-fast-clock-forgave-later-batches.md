# Bug 1209: an acceptance by a fast clock forgave later batches

**How it showed.** A coordinator whose clock was a day fast accepted a loss. Another, which had not heard of that, then saw further batches on an old disk. When their marks met, those were forgiven too.

**Found by** a model reading `Mark.acceptedAfter`, as a lead. It was shown by a test, and not on real processes.

**Cause.** After four restarts an acceptance also names its time, which came from one clock.

**Fix.** Unless most of the fleet's clocks agree with the coordinator's, it names the earlier of its own time and the branch's.

**Test.** `fleet.TestAFastClockForgivesNoLaterBatches`.

**What is left.** The other coordinator's clock may be slow instead. Dating its marks by the branch would let one branch's clock decide whom every start waits for, so that was not done: see [bug 1208](../store/1208-a-lost-machine-takes-its-evidence.md).
