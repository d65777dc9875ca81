# Bug 76: `Flush` ignored its deadline behind another

**How it showed.** While a timer's `Flush` was retrying at a branch that was down, a second `Flush` with a deadline never returned.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** It waited for a mutex, which no context can end.

**Fix.** The lock is a channel, and the wait ends with the context.

**Test.** `client.TestAFlushBehindAnotherEndsWithItsContext`.

**Cost.** None.
