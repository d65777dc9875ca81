# Bug 4354: some repeated records counted twice

**Found by** two models, testing intake and the connectors.

**How it showed.** A record with a time and an offset counted twice, exactly, if it was read again with a new stamp and was Caddy's, was parsed, or had its line under `line`. So it did if its offset had the other route's name, or a bit of its stored sum had flipped.

**Causes.** A pattern guessed whether a line had a time of its own, and otherwise the collector's stamp was hashed too. Each route had its own names. The rings of sums had no checksum.

**Fix.** One table of names serves both routes. Where the pattern finds no time, the sum is of the record without stamps, and of the time that the parser reads. The state has a running checksum of each ring, and damage is handled as a loss of the sums. Sums that an earlier release stored still match.

**Tests.** `TestARecordThatIsReadAgainIsARepeatInEveryForm`, `TestRequestsThatComeAgain`.

**Cost.** Such records are parsed twice. Those of the examples are not.
