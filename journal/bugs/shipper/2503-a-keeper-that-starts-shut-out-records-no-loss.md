# Bug 2503: a keeper that starts shut out records no loss

**How it showed.** After `chmod 750 /var/spool`, Squid restarted 15 s later. An exact answer had 5 requests for 35, even after the mode was mended.

**Found by** a model testing the fix of [bug 2452](2452-a-keeper-that-is-shut-out-records-no-loss.md), of which this is what is left.

**Cause.** The keeper takes a spool that it may not reach for a deleted one, and exits so that its unit can make it again. That ends its hold. The unit cannot mend the parent folder, so no later keeper opens the spool. The shipper has it open, and goes on.

**Fix.** None was built. A keeper that stayed would lose the unit's mending of a closed `/var/spool/treetop`, which is the likelier mistake.

**Test.** `setup.TestALossOutlastsAKeeperThatIsShutOutFromItsStart`, which is marked. It is 2452's first test, unchanged.

**Mended since** by [Squid's own count](../../decisions/shipper/2640-squids-count-of-requests-is-its-witness.md). The shipper is caught up only as far as a keeper vouches, so one that is shut out leaves the branch not fed. When it gets in, the count shows the 30 missing requests. If that run has ended meanwhile, its unasked end is a gap.
The tests are `deploy.TestALossOutlastsAKeeperThatIsShutOutFromItsStart`, now with a real Squid, and `spool.TestARunOfSquidThatEndsUnaskedIsABreak`.
