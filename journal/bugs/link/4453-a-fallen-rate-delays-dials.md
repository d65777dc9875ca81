# Bug 4453: a fallen rate outlived its line, and delayed dials

**How it showed.** A line slowed to 12 Kb/s, died, and came back whole with an MTU of 700. Branches took 59 to 81 s to connect. They now take 22 to 26 s.

**Found by** a model testing links on the kernel's own networking.

**Cause.** Dials went by the fallen rate, which only a connection can raise. That left 8 KB in 20 s, less than a search for a transport needs.

**Fix.** Once the last connection has timed out, dials go by the rate that a new process would assume. A connection that was closed leaves the fallen rate in force.

**Test.** `link.TestALineThatSlowedBeforeItDiedIsDialledAsSoonAsAnyOther`.

**Cost, and what is left.** If the line comes back and is still very slow, its dials may take more than the share until it connects, as a new process's may.
