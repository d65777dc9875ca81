# What became of each suspicion

The list of bugs at `368bc46` ended with things that had been seen or suspected, but had no test.

| Suspicion | Verdict |
| --- | --- |
| Nothing syncs `coordinator.pem`, `issued.crt` or the folder of `fleet.db` | [Bug 117](../bugs/api/117-unsynced-bundles.md), and `TestFleetDBAndItsNewFoldersSurviveAPowerCut` |
| `pki rotate` copies a damaged secret | [Bug 115](../bugs/security/115-damaged-secret-handed-on.md) |
| `join` overwrites the only identity | [Bug 116](../bugs/security/116-join-replaced-an-identity.md) |
| `kept_since` is too early during a pause | [Bug 158](../bugs/store/158-kept-since-in-a-pause.md) |
| A pause and a wrong time in the whole fleet give wrong edges | True, and outside [what windows assume](../../docs/reference/time.md#what-is-assumed). If every wall clock is wrong and the uptime has stood still, no clock is left to tell the time by. It has no test. |
| Ages use a clock that stops in a suspension | [Bug 142](../bugs/time/142-ages-across-a-suspension.md) |
| A name that is added again is bounded by the old machine's reports | No bug: the name stands for the same counts, so a new machine is behind until the loss is accepted. `TestANameThatIsAddedAgainOwesItsCountsUntilTheLossIsAccepted` |
| An item's regions are unmarked while a branch is missing | [Bug 140](../bugs/api/140-regions-of-an-incomplete-item.md) |
| The overview and the CSV leave out `not_fed` | [Bug 141](../bugs/api/141-not-fed-left-out.md) |
| Some questions pass 70 s | [Bug 222](../bugs/scheduling/222-a-starved-coordinator.md). `TestPromises` now holds questions to that limit. |
| k = 5,000 on flat data took 64 s to say `over_budget` | Slow, but within the 70 s. We did not repeat it. |
| A question with a `wait` gives up on a branch whose connection ends | No bug: the branch is listed and bounded, and [scheduling.md](../../docs/internals/scheduling.md) says so. |
| A rogue that answers just in time slows every question | [Bug 223](../bugs/scheduling/223-a-rogue-that-dawdles.md) |
| Three names make the port seem congested | [Bug 126](../bugs/link/126-three-names-congest.md) |
| Hellos out of order retire the newer connection | [Bug 121](../bugs/fleet/121-renewal-pushed-out.md) |
| A missing branch has no upper bound in a window or with a `depth` | No bug: P30 promises none there, and the answer gives null. |
| The documents give 128 pins, and the code 256 | [wire.md](../../docs/internals/wire.md) gives 256, and no page gives 128. |

Five seeds had failed, and their tests were suspected. At `fb008bc` all pass: `TestPromises -fleets 1 -branches 1` with 1003, 1009, 1048 and 1066, and `TestWholeLives -life 5059 -lives 1 -days 60`.
Those tests have changed since, so a seed may no longer tell the same story.
