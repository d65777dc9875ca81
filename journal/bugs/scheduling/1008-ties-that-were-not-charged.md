# Bug 1008: tied counts took a coordinator to three times its memory

**How it showed.** In the case `ties-pass-memory`, twenty questions on 2.5 million equal counts took a coordinator with `--memory 512` to 1,693 MiB.

**Found by** a model testing the clients.

**Cause.** A list without keys keeps 250,000 ties, which were charged only once it had ended. And a charge for a plan's state held up no round, even for state that it was yet to make. [Bug 505](505-a-matcher-for-each-row.md) had left both.

**Fix.** A paged round states its growth, with the ties. It waits until that fits, while another job is at work, and is charged as it starts. At its last turn it is refused, and its branches are `over_budget`.

**Test.** `schedule.TestListsOfTiesTakeTurnsInTheMemory`.

**Cost.** Long lists take turns where they do not fit together, and the last may be incomplete.
