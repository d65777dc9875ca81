# Bug 4159: Squid cut content types, and hid failed attempts

**Found by** a model testing the intake, and the test of all sources.

**How it showed.** Office types were cut at 64 bytes, under an exact answer. A 502 from a first parent was missing from the origins.

**Cause.** The format's widths were less than a key keeps, and only a cut URL was noticed. Squid logs only its last attempt.

**Fix.** The format `squid3` (since [4170](4170-going-back-lost-squids-requests.md), `squid2` with `v=3`) has 110 bytes of a type and 380 of an agent, and drops two fields that nothing read. The parser knows each format's widths, and marks a type, agent or `Cache-Control` that was cut short of what it needs. Squid 5 has no field for attempts, so an annotation counts them, and more than one leaves the origins partly counted.

**Test.** `accesslog.TestATextThatSquidHasCutIsNoKey`, `TestEachSourceCountsWhatItsClientAndItsOriginsRecorded`.

**Cost.** The setup must be run again for whole types. Squid's retry on a stale connection marks the origins too.
