# Bug 1804: `--plan tput` was outside the share

**How it showed.** In the simulation, one such question took 94% of a link for two minutes. P62 has no exception for it.

**Found by** a model reading the promises, since the manual admitted it.

**Cause.** We had given it the whole link, so that comparisons could not favour our own plan. But an operator can choose it too.

**Fix.** Its calls are ordinary ones. Branches still serve the exempt calls of older coordinators.

**Test.** `sim.TestTPUTKeepsToTheShare`.

**Cost.** That question takes 280 s, where it took 140. Earlier figures for TPUT were measured with the whole link, and cannot be compared with new ones.
