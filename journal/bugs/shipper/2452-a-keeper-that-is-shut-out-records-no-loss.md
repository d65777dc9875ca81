# Bug 2452: A keeper that is shut out records no loss

**How it showed.** After `chown -R root:root /var/spool/treetop`, or `chmod 750` of it, Squid restarted with no spool. An exact answer lacked 30 requests, even after the rights were mended.

**Found by** a model testing the latest fixes, among them [2448](2448-a-closed-folder-cut-squid-off-unseen.md).

**Cause.** The keeper records a loss in the spool, which it may no longer open. The shipper has it open already, and goes on. With a closed folder the keeper exits, and its unit restores the mode before any look at Squid.

**Fix.** The keeper holds the spool open, and opens it anew at each look. If it is refused the path while a load of the cache is suspect, it records the loss through that descriptor. With no suspect it does not: Squid still has the spool open from its last load, and a keeper behind a closed folder cannot read which bypasses were accepted.
A glance now makes Squid's new sockets suspects if Squid is cut off. Suspects outlast the keeper, so the gap goes on after its unit has restored the mode.

**Not chosen.** A loss kept in the keeper's memory would end with the set-up that mends the rights. A gap whenever the shipper could not open the path again would be needless for nginx, and would end while Squid still lacks the spool.

**Test.** `setup.TestALossOutlastsAKeeperThatIsShutOutOfTheSpool` and `setup.TestAGlanceFindsASquidThatStartedWithoutItsSpool`. On the package, both forms are now a gap. Upgrade, set-up, restart, reload, rotation and a cold start of the units stay exact. So does either mistake if it is mended before Squid's next load.

**Cost.** One descriptor, which a set-up cannot take for Squid's, since it stops the keeper first. A deleted spool keeps its room until the next look. Rights that are restored between Squid's start and the next glance, as a rule 0.2 s later, still hide the fault.
