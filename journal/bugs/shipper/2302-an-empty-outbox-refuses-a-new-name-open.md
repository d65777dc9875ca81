# Bug 2302: an empty outbox refuses a new name (open)

**How it showed.** A shipper ran on an empty log under a wrong branch's name. Under the right one it exited, and said that its outbox had the first one's requests.

**Found by** a model testing the latest fixes.

**Cause.** Only a blank outbox takes a new name, and it stops being blank once the log is opened.

**Fix.** None was built. An outbox that never read a line could take the new name. But lines that were served under the old name, while the shipper was off, would then count for the wrong branch.

**Test.** `ship.TestAnOutboxThatNeverHadALineServesAnyBranch` is expected to fail.
