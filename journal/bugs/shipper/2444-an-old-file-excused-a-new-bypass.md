# Bug 2444: An old file excused a new bypass

**How it showed.** After an upgrade and before the next set-up, a site with an old file and its own log was enabled, or a snippet of an unchanged site gained a log. An exact answer had 5 requests for 35.

**Found by** a model testing the operator's tools.

**Cause.** With no list of accepted bypasses, each look excused any block whose own file was older than the earlier release's set-up.

**Fix.** That rule is applied once, when the keeper makes its list at its first look.

**Test.** `setup.TestAnEarlierReleasesSetUpExcusesOnlyWhatTheFirstLookFinds`.

**Cost.** An old bypass that the keeper can read only later is a gap until the next set-up.
