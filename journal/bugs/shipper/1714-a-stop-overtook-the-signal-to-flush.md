# Bug 1714: A stop overtook the signal to flush

**How it showed.** Varnish's logger got `SIGUSR1` and `SIGTERM` back to back, and gave way to `4b159d91`. In 3 of 8 runs, about 220 such changes in all, `bytes_missed` was exact and lacked a fetch or two.

**Found by** a model testing the fix of [1320](1320-a-fetch-that-waits-is-miscounted.md).

**Cause.** Two threads can take the two signals, so the second can be seen first. A program that did nothing else saw that 3 times in 2,000. That this lost those fetches is inferred.

**Fix.** A logger that holds lines back goes on copying for a second after it is told to stop.

**Test.** `deploy.TestAFlushThatArrivesJustAfterTheStopIsObeyed`.

**Cost.** Stopping the logger during such a download takes up to a second more.
