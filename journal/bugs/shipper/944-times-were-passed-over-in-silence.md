# Bug 944: times were passed over in silence

**How it showed.** Old lines counted in the last five minutes, and new ones did not (`time-unread-a`, `prefix-time-ignored-a`, `tz-rule-ignored`, `future-time-placed-early-a`).

**Found by** a model trying logs as people really have them.

**Cause.** A time under an unknown name, in a collector's prefix or in an unknown layout was no time. Go takes a rule in `TZ` for UTC. A future line joined the batch before it, however old.

**Fix.** Such names and prefixes are read, and so is the rule. A time that still cannot be read leaves the line's counters partly counted, with that cause; a gap would have dropped its counts. A future line starts a new batch after old lines.

**Test.** `accesslog.TestATimeIsReadWhereverItIsOrElseDoubted`, `TestAZoneMayBeARule` and `ship.TestALineOfTheFutureDoesNotCountWithOldLines`.

**Cost, and what is left.** The binary carries the time zones, about 450 kB.
