# A Go client with little patience never tried its next server

**How it showed.** The first coordinator replied 429 with a `Retry-After` longer than the client's `Patience`. The client failed at once, although the second was idle.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** A client first waits out a busy server instead of trying the next. It then found that the wait was too long, and gave up.

**Fix.** It stays with a busy server only if the pause ends within its patience.

**Test.** `TestAClientThatCannotWaitOutABusyServerAsksTheNext`, in `client`.

**Cost.** Such a client puts its question to the next coordinator, which shares the same links.
