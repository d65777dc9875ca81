# Bug 473: A line without a custom counter's field counted as 0

**How it showed.** Forty requests were logged before `request_length` was added to a JSON format. The answer by that counter was exact, had the wrong top key, and did not say that it was partly counted.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** `parser.tells` looked at a line's fields only for the built-in counters.

**Fix.** A line that lacks the field, or the pattern's group, says nothing of that counter, as with `bytes`. `Rules.Wary` keeps earlier batches as they were.

**Test.** `accesslog.TestALineWithoutACountersFieldSaysNothingOfIt`.

**Cost.** A log that leaves a field out to mean 0 now has that counter partly counted. It must write 0, a dash or an empty text, and a pattern's group must match the empty text. Lines that were sent before the upgrade stay unmarked.
