# A second reading of the store's tests

The fixes of bugs 29, 106 and 159 to 162 changed several fault tests. A fault test may change only if it is wrong, and then only for one as strict. Someone who had not written the changes judged each.

| The change | Verdict |
| --- | --- |
| `TestWholeLives` excuses a virtual machine the edges that a boot costs it | The old demand is bug 29 itself, on such a machine. But only 2 of the 10 lives were still held to it. **Restored:** all 10 are, on hardware, and are lived again on a virtual machine. |
| Its new lives called `pauses` | They passed with the fix of bug 29 taken out, since the wall clock was put right in time to show each pause, and faults were rare. **Tightened.** |
| Its bound on memory has separate terms for trails and tallies | The old bound was wrong for some seeds, and the new one missed planted bugs. **Restored** for the default lives, beside the new one. |
| The test of bug 162 | It had become another life, because a refused window draws other random numbers, and that life kept to the old bound anyway. **Restored:** on hardware it shows the case again. |
| Four tests of wrong clocks run on hardware | Right: a virtual machine cannot tell those steps from pauses. Their demands are unchanged. One is **added** for what a virtual machine must still answer. |
| The plain clock of all other tests is that of hardware | One test needed that. **Restored** for the others. |
| The coordinator's tests that set a clock run on hardware | Accepted: with the rig's clock on a virtual machine they passed too, but a clock that stands still has each stop wait in vain. Those of wrong clocks at a boot are as the four above. |
| `TestUptimeThatGoesBackIsANewBoot` waits 5 s | Needed only on a virtual machine. **Restored** on hardware; it runs on both. |
| `TestOneWrongCoordinatorMovesNothing` waits for the log | Right: it raced a write that nothing promises to have finished. No demand changed. |
| `TestASnapshotIsLostOnlyOnceTheUndoLogIsFull` has no room to spill, and a limit of 600 | Right: it asserted bug 161. It still holds the limit to the entry, and 600 fills a page, so that the lack of room is the cause. |
| `TestAPollIsAFewDozenBytes` allows 79 bytes for 67 | No fault test. The twelve bytes are the recorded cost of bug 106. |
| `TestARecordIsCheckedAfterAPowerLoss` lets all answers be exact if nothing was asked in the outage | Right, by reading: it demanded a question that its workload does not promise. It must still see the absence. |

## Bug 162 was a wrong test

In the life that showed it, 72 tallies of recent questions took 108 KB of 200. They are a cache with its own limits, and go after two hours. Of 150 further lives of 60 days,
one more went over the old bound, with 283 keys and the digests of 1,564 batches, which have a limit too. Neither is a leak, so the bug stays closed.

## Planted bugs

| Planted, and run against the lives alone | As they had been changed | Now |
| --- | --- | --- |
| idle tallies never go | caught | caught |
| idle tallies stay three times as long | **missed** | caught |
| each tally is 2 KB larger | **missed** | caught |
| hardware doubts its last batches at a boot | caught | caught |
| a virtual machine doubts those that a request has followed | caught | caught |
| the fix of bug 29 is taken out | **missed** | caught |
| the first agreement after a batch is not logged at once | missed | missed; its own test catches it |

## What else the reading found

The entries of bugs 29, 159, 160 and 161 have the holes that were mended, and those that are open. Data folders and backups that `368bc46` and `789d2df` had written, with 300,000 keys and a kill, opened and restored with exact answers.
So did backups of those folders after damage to a key file; a question that needed the lost text was incomplete.
