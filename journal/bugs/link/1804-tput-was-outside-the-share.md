# Bug 1804: `--plan tput` was outside the share

**How it showed.** In the simulation, one such question took 94% of a link for two minutes. P62 has no exception for it.

**Found by** a model reading the promises, since the manual admitted it.

**Cause.** We had given it the whole link, so that comparisons could not favour our own plan. But an operator can choose it too.

**Tried, and undone.** We made its calls ordinary ones, and that question took 280 s for 140. The lab's check then broke `healthy` (seed 98791046): from the start of a question with k = 10,000, a branch was late for others for 7 s.
We infer that they waited behind its calls. It needs a class that is paid from the share and yields to questions.

**Fix.** Such a class exists: its calls now go in the background. To allow the plan only in the lab would drop a fixed flag. The lab gives it whole links with `--tput-whole-link`, so the comparisons are unchanged.

**Test.** `sim.TestTPUTKeepsToTheShare`.

**Cost.** That question takes up to 500 s, where whole links give 140.
