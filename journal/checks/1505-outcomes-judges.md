# What became of the tests' waivers, and of the documents' contradictions

A model that wrote none of the waivers read them against the promises.

## Waivers and limits

| What was waived or loosened | Outcome |
| --- | --- |
| In the spool's fault test, a loss and a double within one key cancel. | Fixed: bug 1500. On Varnish the test had also excused every request under faults. |
| It waits for Varnish's logger before a power cut, and has only ext4. | The wait stays: such a cut takes lines that no spool has had, and P65 makes that a gap. Other file systems: not tried. |
| The lab's `window-bounded` excuses late requests and a coordinator's wrong clock. | P30 does not allow it. Fixed: bug 1502, and both waivers are gone. But a run then failed by open bug 1806, for which the judge gained the waiver `placed`. A second reader found that wider than the bug. |
| It excuses a branch that ever had a fault of its disk or clock. | Narrowed: bug 1501. To excuse only faults since the window's start broke 92 of 455 demands. A replay or a doubt outlasts its fault, and none broke where the branch had been counted between the fault and the window (329 demands). That rule was not kept, since a loss may be noticed later still. The 92 were not read one by one. |
| Bounds on groups are demanded only by `requests`. `compare` has no planted lie, and no limit on the earlier window's end. | Fixed: bug 1501. |
| A batch from the time of a written-off loss may be gone or move. | Stays. It applies only where the answer itself names the loss, and is incomplete. |
| The lab never compares windows with `--full` or `--forgetful`. | It does now. One run of each broke none of 78 and 82 demands. The second gave [a lead](1905-the-old-cases.md#a-lead). |
| A `wait` that died with a killed coordinator is left out of the 120 s. | Stays. P58 limits each request, and the next coordinator must give the whole `wait`. The answer is still demanded. |
| A 503 is excused for 70 s after a lost store, or after an old disk that follows one. | Stays. P53 demands the refusal even with no edit, P60 allows `accept-roster`, and `recovers` holds the two minutes. The judge does not count the acceptances. |
| The trials of `three-rounds` get a restarted coordinator. | Stays. A queue is no round. Rounds are also counted at the branches and in each answer, through all the faults. |
| The short run need not exercise seven rules, and meets no shipper, tail, slab or census. | Fixed in part: bug 1501. Five rules may still not come up. Shippers are in `test/shipping`. |
| It can fail on a busy machine, by limits of real time. | Seen on 36 branches (bug 1501), and not mended. |
| The shipping judge does not demand that lines from before a window are placed. | Stays. The demand is dropped only where no line of the window is due, and P34 keeps earlier lines out. |
| Every shipper has `--apart-from`. A new machine loses its birthmark with its note. | Only the site with two caches has it now. The birthmark lies beside the note, so a new machine lacks both. P82 has tests in `shipper_sources_test.go`; under random faults it was not tried. |
| The outside checker's exceptions, and its cases that fail now and then. | The control of `written-after-delete` was incomplete in 1 run of 10, with right counts. It stops the shipper beside an empty log, which is a gap unless a line comes at once. The rest: not tried. It is no part of CI. Its late requests are bug 1502, and its limit of 2^49 is wider than P30. |
| The scheduler's tests accept 40 s for 30, 56 for 39, 25 for 5, and more refusals. A lost reply may take 2 s for 1.2. | Speed: all are within the 70 s of P58. The limits of 30 s and 5 s were run, and fail at 30.3 and 23.5 s. |
| The test of bug 505 on real processes is skipped without `-tied-rows`. | It passed one run with 150 rows, at 252 MiB of 256. That is too close for CI, so it is still skipped there. |
| Tests of repair give producers a header, or keep the note. | Stays. Without the note, P43 and P46 demand that each producer show how far it had got. |
| Piped loggers get no kills, and four of them were dropped. | Put back, which found bug 1903. The four leave the live name behind, so they may have gaps, but every line must count. |
| An old outbox has every thirteenth byte flipped. | Every third again, without the race detector. That meets the quick size. |
| A batch that straddles a backup's bookmark is left to the gap. A power cut under a followed log is tested only by the order of syncs. | Stays: P65 and P66 allow the gap. An odd history now has the first, and `TestAPowerCutUnderAFollowedLogIsAGap` the second. No real cut was tried. |
| `TestAPlansStateIsCharged` misses a charge that is half. | Ruled out: with the charge halved it fails, at 1,566 KB for a growth of 2,255. |
| `checkGuides` lets a histogram by path count a quarter of the items. | Stays. With a half, all six seeds fail. It only guides the plan, and no promise names it. |
| A second power loss is rare with a tail, and the model of paths with a tail has 40 steps. | Put back: 1 in 20 in the full tier, and 80 steps. 28,771 losses passed, in six minutes of one busy core, beside the other tests. |
| 52 bugs were closed by name, and 46 tests of fleets left by name. | [Run](1905-the-old-cases.md), but for those whose code is gone. Bugs 1900 to 1904. |
| TPUT on long keys and three other tests have failed under load. | Five copies of the first passed on one core at a load of 80, without the race detector, as CI runs it. Bugs 1024 and 1072 mend two. The rest: not tried. |
| Three long tests never meet the race detector. | The two simulations passed once under it, in 9 and 14 minutes. The flood of URLs had not ended after 10. All stay out of it in CI. |
| Three tests of large fleets were deleted. Some set-ups were never run. | Not tried. |

## Contradictions

| Subject | Outcome |
| --- | --- |
| A refusal; the cache's own log; a full disk; tokens on loopback; `unwitnessed`; deadlines; what a coordinator must keep; the container; lower bounds | The documents agreed already. For a refusal and a full disk, that is by the weaker words: a refused skip can show a loss, and the reserve is finite. |
| SIGHUP; a coordinator's target; hashed labels; the length of a `wait` | Slips, corrected. |
| The share of a link | It is a promise in every document now. Open: bug 1408. |
| Upper bounds | Open: bugs 224 and 1806. Otherwise a bound is null where nothing is known. |
| Widening | Open: bug 1503. |
| A `wait` that is enough | Open: bug 1504. |
| Twins | Ruled out by `TestTwinsAtDifferentCoordinatorsAreNotBothCounted`, for twins whose batches differ. |
| Rotations | The limit of about 75 is now stated in both. It is only for rotations by a release that kept no keys. No fix was tried. |
| Lines and crashes | A power cut takes only lines that were never synced. A line whose time and URL are both edited has the bytes of a new request. Unchanged. |
| One key | A log that has no host cannot give one, as the next line of the manual says. Unchanged. |
| An incomplete list | `answered.proven` is false in the three exceptions. Unchanged, and no fix was tried. |
| Unseen losses | The three cases are classes, and the first links to the branch's list. Fixed: bug 1208. |
