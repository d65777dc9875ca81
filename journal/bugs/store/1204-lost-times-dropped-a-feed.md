# Bug 1204: losing the feeds' times dropped a stopped shipper

**How it showed.** Two shippers had one name, and one had stopped. Once `feeds-heard` was lost, as in every restore, the other's report removed its feed, so windows no longer waited for its lines.

**Found by** a model reading the fix of bug 855, as a lead. It was shown by a test, and not on real processes.

**Cause.** A feed with no time of catching up passed for a new outbox, which takes over from its stopped namesakes.

**Fix.** A feed whose times were lost keeps that mark until it catches up, and takes over from nobody.

**Test.** `TestLosingTheTimesOfFeedsDropsNoNamesake`.

**Cost.** If the file is lost between a new outbox's first report and its catching up, the old outbox's feed stays until `retire-feed`.
