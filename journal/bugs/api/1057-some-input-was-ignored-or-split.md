# Bug 1057: some input was ignored or split

**How it showed.** `/metrics/standing?keys=Whole`, and unknown parameters of scrapes and probes, got 200. `TREETOP_EXCLUDE=w_1,h_2` asked another question than the flag. Producers named `.`, `..` or `/` could send batches, but got 404 for their next number. The API gave 128 as the longest name, and branches take 256.

**Found by** a model testing clients.

**Cause.** Those routes did not read their query. Every repeatable flag's variable was split at commas. The router took those names for parts of the path.

**Fix.** `httpapi.NoParameters` wraps the routes. The variable of a filter has a text on each line. Routes take the rest of the path as the name, and the client escapes dots. The document says 256. A refusal repeats only 100 characters of an unknown name: with all of it, `httpapi.TestTheConnectionsOfOneTokenTakeBoundedMemory` passed its limit, at 284 MB.

**Test.** `e2e.TestProbesAndScrapesRefuseUnknownParameters`, `e2e.TestAProducerMayBeNamedLikePartOfAPath` and `TestAVariableIsReadAsItsFlagIs`.

**Cost, and what is left.** A probe with parameters of its own, and a variable that lists filters with commas, must be changed.
