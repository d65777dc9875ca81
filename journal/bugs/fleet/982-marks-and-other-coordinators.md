# Bug 982: one coordinator's marks held up another, or were hidden from it

**How it showed.** A coordinator 600 ms from etcd, which nobody asked, held a near one's answers for 3 s. In `old-coordinator-ignores-new-marks`, one of `bae4d86b` was exact without a batch that an upgraded one had counted.

**Found by** models testing [965](965-a-far-coordinator-starved.md) and the known bugs.

**Cause.** Saves between answers took tickets too. Upgraded coordinators wrote only packed marks.

**Fix.** Such a save now gives way, and takes a ticket only after a minute. While an old coordinator has a seat, marks are also written in its format. Answering `unverified` meanwhile passed the case too, but the manual promises exact answers about upgraded shops.

**Test.** `roster.TestASaveThatNobodyAwaitsHoldsUpNoOther` and `TestEtcdIsUpgradedOnceNoCoordinatorOfFormat1HasASeat`.

**Cost, and what is left.** A slow coordinator can still hold the others once a minute, and whenever it is asked. During that upgrade a save takes one more read and write.
