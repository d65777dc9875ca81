# Bug 2768: a lease on a spool failed a set-up

**How it showed.** In one full run of the tests, `deploy.TestAMoveLeavesNoBlockBehind` could not open the spool: "resource temporarily unavailable".

**Cause.** `HasWriter` takes a lease for a moment, and a spool is opened without blocking, which fails during a lease. We infer that a child between its fork and its exec kept that lease alive.

**Fix.** The open is tried again for 5 s.

**Test.** `spool.TestAnOpenWaitsForALeaseToEnd`.
