# Bug 2420: tests of real caches raced with the clock

**How it showed.** Two tests of `accesslog` failed in one of five full runs. A request for 50 slices timed out at nginx, and Varnish logged a request that its stop should have lost.

**Found by** a model running the tests. A model hunting for such races found the others by reading.

**Cause.** The counts were right in each.

| Test | Cause | Fix |
| --- | --- | --- |
| `TestARequestOfManyStepsSavesWhatWasCached` | Its 500 fetches come in a row, and the origin shares a process with 31 other tests. It also made a new 1 MB for each. | It runs alone, and the object is made once. |
| `TestOnlyAStopOfVarnishThatCutsOffADownloadIsDoubted` | Over HTTP/2, Varnish logs a request at the client's next frame, or after `timeout_idle`, which is 5 s. The test slept 3 s, and Go's client may acknowledge the settings late. | It writes its own frames, the connection never times out, and it waits for a ping in the ring. It now checks the count too. |
| All that read Varnish's log once | Varnish hangs up before it logs, so the probe could overtake a request. The test of bug 2102 had not seen its own line. | `Cache.Log` waits until the ring has each transaction's end. |
| The two of an update that is cut off | The slow server was the default one, so filling the cache took 50 s of the client's 60. | Another is the default. |
| `TestNginxWithoutSlicesIsNotDoubted`, and that of bug 2300 | An update had to end before its client left, and an include after. | The first waits for the update's line. In the second, nginx cannot finish sending. |
| `deploy`'s tests of Squid's doubled log | A second daemon had 1 s to write. | They count after the log is closed. |
| `deploy.TestASetUpFailsBesideACacheThatSystemdDidNotStart` | nginx listens before it takes its title. | It serves a request first. |
| `deploy.TestAMoveWaitsForAnOldWorker` | nginx gave up on the held request after 60 s, and the test then hung. | Only the test ends that request, and it fails if the move did not wait. |
| `deploy`'s two tests of a refused reload | They stopped the set-up after 5 s, when it might not have renamed the log yet. | The 5 s start at the reload, and the error must be that of a refusal. |
| `ship`'s tests of restores | `ship --once` passed its 20 s. It seeks the caches' processes eight times, and listed each one's folder in `/proc`. | It lists none, so a search among 900 takes 20 ms of CPU, and not 100. |

We first suspected that our settings hang nginx. The failure's 78,000 bytes show that 39 slices came in the first minute, and the other 461 in at most 20 s. An origin that hangs there makes nginx log a timeout, and it had logged none. 106,000 slices with our settings had no pause of a second.
On two cores with 20 busy loops, the old test had the same shape, though it passed: 2 slices a second beside the other tests, and 20 once they had ended. It took over 80 s there, 54 s with the cheaper origin, and under 5 s alone.

**Fix.** As in the table. No limit is longer, and no demand is weaker.

**Test.** The same.
