# Bug 3582: a path that narrowed was found after a minute

**How it showed.** `TestFleetKeepsItsPromises` broke `healthy` with seed 614602114. A branch got an MTU of 1,200. It split its packets after 29 s for one coordinator and after 70 s for the other, and was `late` until then.

**Cause.** Lost replies take the link's rate to its floor. Dials then have 8 KB in 20 s, and finding `udp-split` takes eight long echoes and a handshake for each coordinator.
So the branch must look before the rate has fallen. But a look that had confirmed whole UDP stood for 20 s, even against losses that began after it.

**Fix.** Such a look stands against losses only if it was made amid losses.

| Seconds until both coordinators have `udp-split` | Before | After | Also without the second try of whole echoes |
| --- | --- | --- | --- |
| 20 Mb/s, narrowed 4 s after connecting | 51 to 59 | 6.4 | 3.8 |
| 20 Mb/s, at once or after a minute | 6.4 to 8.3 | the same | 3.8 to 5.7 |
| 128 Kb/s, all three times | 28 to 79 | 21 to 77 | 15 to 96 |

The second try stays: it keeps a full queue from passing for a narrow path, and dropping it does not mend slow links.

**Test.** `link.TestABranchThatIsBeingAskedFallsBackToEachCoordinatorSoon`.

**What was left.** A branch with two coordinators that was being asked could still take over a minute, if its link was slow or its rate had already fallen. [Bug 3680](3680-a-narrow-path-passed-for-a-slow-one.md) mends that.
