# Bug 1033: local days overlapped or left an hour out

**How it showed.** `local-days-overlap`: in India half an hour was in both days. `midnight-that-is-skipped`: in Chile, once a year, yesterday lacked its last hour.

**Found by** models testing the clients and time zones.

**Cause.** A midnight was rounded to an hour only once it was two hours old. And `time.Date` may put a skipped time before the skip.

**Fix.** A midnight is rounded alike at any age within the kept hours, and `local` puts every skipped time after the skip.

**Test.** `window.TestLocalDaysMeetAtTheSameTimeWheneverTheyAreAskedFor`.

**Cost, and what is left.** Beyond 48 hours branches keep only midnights UTC, so local days there are still widened.
