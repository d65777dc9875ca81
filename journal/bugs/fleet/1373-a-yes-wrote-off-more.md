# Bug 1373: a yes to `accept-roster` wrote off more than was shown

**How it showed.** By reading: a witness that came while the command waited for a yes had its changes written off too. They were printed only afterwards.

**Found by** a model testing headquarters.

**Cause.** The command looked once, before it asked.

**Fix.** It looks again after each yes, and asks again if the plan has changed.

**Test.** `main.TestAcceptRosterAsksAgainIfMoreCameToLightBeforeTheYes`.

**Cost, and what is left.** One more request in a terminal. What comes between the last look and the request that follows it is still printed afterwards, as in a script.
