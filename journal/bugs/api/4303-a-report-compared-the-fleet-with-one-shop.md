# Bug 4303: a report compared the fleet with one shop

**Found by** a model testing reports.

**How it showed.** With one empty region, the fleet's BEFORE was 250 for 750.

**Cause.** The table found each earlier row by name, and neither the total nor that group has one.

**Fix.** The total is paired with the earlier total, and the group is called `(none)`.

**Test.** `TestTheFleetIsComparedWithTheFleetAndNotWithAGroupThatHasNoName`.

**Cost.** None.
