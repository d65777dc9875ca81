# Bug 1051: a link or a row lost its window

**How it showed.** A link with `since=09:00` gave another window in another zone or on another day. A row of the last 10 minutes, opened four minutes later, gave another window too. All were marked exact.

**Found by** a model testing the console.

**Cause.** The address and the drawer kept the words that had been typed, and each reader worked them out anew.

**Fix.** Rows, sources and **Copy link** take the window from the answer (`windowOf`). The form puts a day or a time of day into the address in UTC, and shows it in local time. A time in UTC is never rounded as a local midnight, so it reads the same in every zone.

**Test.** `console.TestALinkKeepsItsWindowInAnyZone`, `TestARowOpensInTheWindowOfItsAnswer` and `window.TestATimeInUTCIsNoLocalMidnight`.

**Cost, and what is left.** An open end stays open, so the drawer gives the time of its snapshots. A length such as `last=1h` stays one in the address bar, so that a bookmark moves with the clock.
