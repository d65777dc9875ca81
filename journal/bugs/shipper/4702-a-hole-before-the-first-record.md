# Bug 4702: a hole just before a log's first record to arrive was not noticed

**Found by** a model testing the fix of bug 4353.

**How it showed.** A new outbox got a file's third chunk, then its first. The second never came, and the answer was `exact`. In the other order it was a gap.

**Cause.** A log's first run awaits nothing, since a collector may start at the end of its log. Earlier lines did not change that.

**Fix.** That run is marked as the first, and awaits the lines before it once any earlier line comes. An outbox that had records under an earlier release marks none, since the lines between may have come then.

Shuffling the model's first request too found a false hole: a chunk was joined to a later file's run whose end lay within 16 bytes. A join that is not exact now needs times in order.

**Tests.** `TestAHoleBeforeTheFirstRecordToArriveIsFound`, with seven orders, and `TestAHoleIsFoundJustWhenARequestIsDropped`.

**Cost.** One more pass over at most 256 runs for each request.

**What cannot be noticed.** If no earlier line ever comes, the requests are just those of a collector that started at the end of its log, as OpenTelemetry's and Fluent Bit do by default.
