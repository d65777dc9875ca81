# Bug 2970: a visitor's long run stopped every run with --once

**How it showed.** A log had 16 MB of lines with the agent `evil.example`, and ordinary lines before and after. A running shipper got past them, but `ship --once` failed and asked for a flag. No later run would have done better.

**Found by** a model trying the fix of [2822](2822-a-visitor-stopped-a-shipper.md).

**Cause.** With `--once`, only 12 MB of lines could wait, so the run's end was never read.

**Fix.** That limit holds only until some line of the log has counted. From then on it is the outbox's size, as for a running shipper.
With no such limit at all, a first try on a large log in an unclear layout would copy up to 4 GB before it failed.

**Cost.** If a log's layout does change, the run reads all the new lines before it fails. For 150 MB that took 18 s on a busy machine, and a first try 4 s.

**What remains.** A first run still needs a flag if such a run begins in the first 4 MB of its log.

**Test.** `ship.TestARunWithOnceGetsPastALongRunOfAVisitors`.
