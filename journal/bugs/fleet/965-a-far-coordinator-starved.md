# Bug 965: a coordinator far from etcd lost every race

**How it showed.** The case `far-coordinator-starves` failed on real processes.

**Found by** a model testing coordinators.

**Cause.** A nearer one always wrote marks between its read and its write.

**Fix.** After two losses it takes a ticket, and the others wait their turn.

**Test.** `roster.TestABusyCoordinatorDoesNotStarveADistantOne`.

**Cost, and what is left.** A contended save takes two more writes, and a dead holder delays the others by up to 3 s. In one run of the case the longest of 23 answers took 0.6 s. No benchmark was run.
