# Bug 2452: A keeper that is shut out records no loss (open)

**How it showed.** After `chown -R root:root /var/spool/treetop`, or `chmod 750` of it, Squid restarted with no spool. An exact answer lacked 30 requests, even after the rights were mended.

**Found by** a model testing the latest fixes, among them [2448](2448-a-closed-folder-cut-squid-off-unseen.md).

**Cause.** The keeper records a loss in the spool, which it may no longer open. The shipper has it open already, and goes on. With a closed folder the keeper exits, and its unit restores the mode before any look at Squid.

**What was tried.** No fix was built. A loss kept in the keeper's memory would end with the set-up that mends the rights. A gap whenever the shipper could not open the path again would be needless for nginx, and would end while Squid still lacks the spool.

**Test.** `setup.TestALossOutlastsAKeeperThatIsShutOutOfTheSpool`, which is expected to fail. A bypass stands in for Squid there.
