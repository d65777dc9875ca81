# Bug 4502: a theft lost the zone of the past

**Found by** a model testing the operator's tools.

**How it showed.** The zone was set after the last backup, and the coordinator was stolen. After the restore the zone was set again, which made the past UTC. An exact month of 744 requests became 0 and incomplete, for good.

**Cause.** Receipts under a stolen seal counted for nothing, so the store took its lost settings for UTC.

**Fix.** The coordinator keeps the zones of the newest such receipt aside, and saves them at `accept-roster`. They hold only when an administrator sets the same zone again. Taking them at once would let a thief choose the calendar. Taking any first zone after a recovery for the past would lose the months of a fleet that had been in UTC.

**Test.** `TestAZoneThatATheftLostHoldsForThePastOnceItIsSetAgain`.

**Cost.** A thief who planted a receipt, and guessed the zone, chooses the earlier zones. Some branch must have connected before the zone is set.
