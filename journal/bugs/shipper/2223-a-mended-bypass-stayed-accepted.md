# Bug 2223: A mended bypass stayed accepted

**How it showed.** A set-up named a server that bypassed the spool, and it was mended as advised. A later deploy put the old file back, and an exact answer had 5 requests for 305 (`mended-bypass-returns`).

**Found by** a model testing the connectors.

**Cause.** Only another set-up changed the list of accepted bypasses.

**Fix.** When a look of the keeper's finds that an accepted block now writes to the spool, or that an accepted line of Squid's is gone, it notes that on the spool, and the entry lapses. A block of nginx's that is merely absent stays accepted, so a site can be disabled for a while.

**Test.** `deploy.TestAMendedBypassThatReturnsIsAGap`, with both caches, and `setup.TestOnlyAMendEndsAnAcceptance`.

**Cost.** One more extended attribute. A mend that no look sees ends nothing, and nor does one at a spool that two nginxes share, since the entry may be the other's.
