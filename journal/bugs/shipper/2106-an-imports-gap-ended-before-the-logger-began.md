# Bug 2106: an import's gap ended before the logger began

**How it showed.** After an import, a spool's shipper started 25 s before Varnish's logger first did. A window between them was an exact 0 for 100 requests (`varnish-shipper-before-first-logger`).

**Found by** a model testing the clients and connectors.

**Cause.** The gap after an import ended at the shipper's start, but a new logger starts at the ring's end.

**Fix.** If a spool gets a logger before its first line, it begins then, and the gap goes on to that time.

**Test.** `ship.TestAnImportsGapLastsUntilVarnishsLoggerFirstStarts`.

**Cost.** One optional field in the outbox.
