# Bug 2222: A later map gets a subrequest's value (open)

**How it shows.** As [2220](2220-logging-subrequests-changed-a-sites-maps.md), at a site whose subrequests must be logged, if the map comes into its log after the set-up. Settings copied by hand get no set-up's check either.

**Found by** the model that mended 2220.

**Cause.** `log_subrequest` holds for all of a block's logs, and the site's reloads do not pass through Treetop.

**What was tried.** The set-up's check sees only the settings of its day. The doctor now runs it too, and fails. nginx has no way to log subrequests to one log alone, and turning it on in only some locations would mean editing the site's files. Leaving it off would count fetched slices as saved.

**Test.** `deploy.TestAMapThatComesAfterASetUpKeepsItsValue`, which is expected to fail.
