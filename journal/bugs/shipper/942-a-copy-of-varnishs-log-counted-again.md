# Bug 942: a copy of Varnish's log counted again

**How it showed.** 600 for 300, exact (`varnish-log-copy-counts-again`).

**Found by** a model testing the way from a cache's log to an answer.

**Cause.** The parser that compares files moved an old line's time up to the newest that it had seen in any file.

**Fix.** That parser carries no time from one reading to the next.

**Test.** `accesslog.TestAnExcerptTakesNoTimeFromAnother`.

**Cost, and what is left.** Nothing.
