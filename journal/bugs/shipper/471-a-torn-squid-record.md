# Bug 471: A Squid record that a full disk had torn made up a key and hid the next

**How it showed.** Squid's disk filled up within a URL, and the next record went on in that line. The exact answer had a key that nobody had asked for, and lacked a request.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** The pattern stops after the first URL, and lines were parted only at 8,191 bytes.

**Fix.** A line in which a second record starts makes the counters partly counted, and the shipper warns of it. The first record counts only if its URL is whole. The second never counts, because a user's name can be made to look just like it. `Rules.Wary` keeps earlier batches as they were.

**Test.** `ship.TestARecordThatIsTornAnywhereIsAdmitted` tears a record at each byte.

**Cost.** Where Squid asks for passwords, a visitor who gives such a name makes the counters partly counted. One who is served a URL of 8 KB already could.

**Tests that are gone.** Commit `540b1430` took out `TestARecordThatIsTornAnywhereIsAdmitted`.
