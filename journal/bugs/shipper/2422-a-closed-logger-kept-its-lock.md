# Bug 2422: a logger that had closed its spool kept its lock for a moment

**How it showed.** On two busy cores, one of three runs of `spool`'s tests failed with "already has a logger", and with a logger that was not missed.

**Found by** a model hunting for tests that fail now and then.

**Cause.** The lock belongs to the open file, which a child shares between its fork and its exec. Another test was starting one. The reader already unlocked before it closed, and the logger did not. A real logger would only have tried again a second later.

**Fix.** Both close through one function, which first clears all of the file's locks.

**Test.** `spool.TestAChildThatIsBeingStartedKeepsNoLoggersLock`.

**Cost.** One system call at each close.
