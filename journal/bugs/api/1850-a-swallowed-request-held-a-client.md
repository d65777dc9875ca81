# Bug 1850: a swallowed request held a client

**How it showed.** A proxy took a question and never replied, while it passed on the probes. A client with no deadline waited for ever, beside a healthy second coordinator.

**Found by** a model reading what the fix of bug 1034 had left.

**Cause.** Probes take other connections than the question, and nothing timed the start of a reply.

**Fix.** `fetch` doubts a server whose reply has not come three minutes after the question's `wait`, which is more than a coordinator promises to take. The next server is then asked too, and the first answer wins. We first gave the request up, but the client promises not to limit a server that is at work.

**Test.** `client.TestFailOver`, whose question now has a `wait` as long as its slow server takes.

**Cost, and what is left.** With one server, only the caller's deadline ends the wait.
