# Bug 2826: waiting lines keep dropped parameters (open)

**How it showed.** With `--drop-param token`, `waiting.log` had the token after the log was deleted. Only the shipper's user can read the file, and it goes once its lines have counted.

**Found by** a model checking the outbox.

**Cause.** Lines wait because it is not known which field is the URL, so they are copied as they are.

**Why it is open.** Each of these was worked through on paper, and none was built.

| Option | What fails |
| --- | --- |
| Cut the parameter out | A line's length shows that Varnish, Squid or Docker has cut it. In an unknown format, a comma may or may not end the value. |
| Overwrite its value | It misses a query in a field of its own. If the setting is withdrawn meanwhile, or the `?` is a decoded one, the key is false with no mark. |
| Delete the copy with the log | The lines are lost. |

**Test.** `ship.TestWaitingLinesKeepNoDroppedParameterLongerThanTheLog`, marked as expected to fail.
