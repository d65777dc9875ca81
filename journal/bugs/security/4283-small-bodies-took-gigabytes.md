# Bug 4283: small bodies of OTLP took gigabytes

**Found by** a model testing the guards.

**How it showed.** Eight requests of 9 KB, each with a million empty records, took a shipper past 3 GB.

**Cause.** Eight bodies were decoded at once, the records were counted only after all had been made, and nothing bounded the lines that were made of them.

**Fix.** One body of OTLP is decoded at a time. It is refused as soon as it has too many records, or its lines pass 64 MiB.

**Test.** `TestBodiesAreDecodedInTurn` and `TestABodyWhoseLinesAreFarLongerIsRefused`.

**Cost.** Several senders of OTLP share one core for decoding, which was not timed. One body can still take some hundreds of MB.
