# Bug 118: an unknown relay passes for a local program (open)

**How it shows.** Whoever can reach a relay on a node's machine has every right at a node without tokens, if the relay adds no header and the node knows neither its user nor its process.

**Cause.** A local program needs no token on loopback. Such a relay sends the same bytes from the same kind of process.

**What was tried.** [Bug 44](bug-44-visitor-through-a-cache.md) shuts out the known caches and proxies. Refusing every program that also listens on a port would shut out Prometheus, and any server that sends its own counts.
Give the node `--tokens`.

**Test.** `TestAStrangerGetsNoRightThroughAnUnknownRelay`, which is expected to fail.
