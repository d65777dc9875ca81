# Bug 177 (open): a coordinator's own backlog makes branches silent

**How it showed.** In about one of 1,000 random fleets, `TestPromises` found healthy branches `unreachable` after every fault had been mended. Which seeds show it changes with any change of timing.

**Cause.** In both fleets that were traced, the links were perfect, and the coordinator had one or two cores that were over 20 times slower than usual. Its packets waited 3 s for a core in one, and 19 s in the other.
A probe counts from when it is handed over, and 26 of them take under 2 s. So they had all been counted before the first had left. The fast probes of 39 links then kept the cores full.
A real coordinator on Linux also queues what it sends, up to 8,192 packets. It has not been seen there.

**What was tried.** Probing slowly while a third of the links are in trouble made it rarer, but did not end it, and would delay noticing a real outage. It was not kept.
A fix must count a probe from when it has left the socket, and allow for replies that have not been read yet.

**Test.** `sim.TestACoordinatorsOwnBacklogMakesNoBranchSilent`, marked as expected to fail. The answers are marked incomplete, and their bounds hold.
