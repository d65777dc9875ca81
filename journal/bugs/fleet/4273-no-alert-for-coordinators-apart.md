# Bug 4273: no alert fired for coordinators that could not reach each other

**Found by** a model testing guards.

**How it showed.** With a firewall between two coordinators the standby had no views, and its mirror's age was 0.

**Cause.** That age is only counted while the active one is heard, and no rule looked at who is.

**Fix.** `TreetopCoordinatorsApart` fires for one that hears fewer than all the others that are scraped.

**Test.** `TestCoordinatorsThatDoNotHearEachOtherRaiseAnAlert`.

**Cost.** Like the other rules, it takes one Prometheus to watch one fleet.
