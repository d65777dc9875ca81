# Bug 4171: A killed nginx still left no mark

**Found by** a model testing [4162](4162-a-killed-cache-left-no-mark.md).

**How it showed.** The answer was exact and unmarked if the killed worker's requests were waiting for their origin's headers, or while nginx stayed down.

**Cause.** A request was under way only from its reply's headers on, and only a later worker read `SPOOL.busy`.

**Fix.** A request is under way from nginx's preaccess phase. While no worker runs, the keeper reads the slots as a worker would. The module gives that file to the spool's group. Letting everybody read it would have let any user lock its slots.

**Test.** `deploy.TestAKillOfNginxWhileARequestWaitsLeavesTheCountersPartlyCounted`, which also checks that a plain stop leaves no mark.

**Cost.** The same work for a request, done earlier. A fast stop now writes a line for each waiting request.
