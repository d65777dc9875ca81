# Bug 1053: an end before the start was widened into a window

**How it showed.** From 09:40 to 09:20, asked hours later, gave an exact answer for 09:00 to 10:00.

**Found by** a model testing the console.

**Cause.** The console and `window.Resolve` compared the ends after widening them. The API compared them before, but not if the start came from `last`.

**Fix.** All three compare the times as they were given.

**Test.** `console.TestAnEndBeforeTheStartIsRefusedWithinOneHour`, `window.TestAnEndBeforeTheStartIsRefusedThoughWideningWouldHideIt` and `e2e.TestComparingWithYesterday`.
