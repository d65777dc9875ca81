# Bug 1017: a low rate in the roster was ignored

**How it showed.** In the case `low-roster-rate-ignored`, a metered line with 32 Kb/s in the roster carried 57.

**Found by** a model testing headquarters.

**Cause.** A rate under 128 Kb/s was taken for a mistake, and a test could raise the link to that.

**Fix.** No link gets more than the roster's rate. The lab's wrong rates now stop at 128 Kb/s, which is what such links were given before.

**Test.** `protocol.TestARosterBelowTheSlowestLinkIsObeyed`. `TestTheSlowerWaysRateIsKnownSoonAfterConnecting` and `link.TestWrongNominalRatesAreLearnedWithoutACall` expected 128 Kb/s for such a roster, and now expect the roster's rate.

**Cost.** A rate that is too low by mistake slows every question that asks its branch.
