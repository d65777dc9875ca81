# Bug 125: a branch's connections learned of loss apart

**How it showed.** `TestTheShareHoldsOverAnyWindow` failed in about 3 runs of 1,000: a small call took 1.7 s, where 1.2 are allowed.

**Found by** `TestTheShareHoldsOverAnyWindow`, which failed now and then.

**Cause.** The test's link loses 1%, and twice in a row at one point. Now and then those two packets were both copies of a reply. A third copy was due at that loss, and the branch's other connection was usually sending one. This one had happened to see too few losses, and still assumed 0.1%.

**Fix.** A branch plans parity by the losses of all its connections, since they cross one link.

**Test.** `TestABranchsConnectionsLearnOfLossTogether`. The test that showed it is unchanged.

**Cost.** A coordinator with a bad path of its own brings the others' replies more parity too, and gets less than it did.
