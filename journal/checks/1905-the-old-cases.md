# 1905. The old cases of the bugs that were closed by name

[Check 830](830-what-became-of-the-known-bugs.md) matched 52 bugs with new tests by name. A model that wrote none of those has now run their marked tests of `bae4d86b` on today's code, without the marks.
That found five faults. Three are fixed (1900, 1901, 1903), and two are open (1902, 1904).

## The 52 bugs

The follower's cases were rewritten for today's test bed, with rotations made by the test and not by logrotate. They stay, as `ship.TestAnOddHistoryCountsNothingTwiceAndHidesNoLoss`. The others ran nearly unchanged, and were not kept.

| Bugs | What the old cases did |
| --- | --- |
| 357, 550, 551, 553 | Each loss is a gap. |
| 110, 111, 474, 486 | No wrong count. A shredded file and a long `prerotate` are exact. A rotation that a stopped shipper missed is a gap, harmless or not, and so may be a restore under a new outbox. P65 and P66 allow that. |
| 580 | Six cases count right. Equal lines around `copytruncate` are lost, and now have a twin test. Unequal ones were lost too: bug 1901. |
| 475 | Three pass. One second that is put back counts twice, and now has a twin test. Overlapping files: bugs 1900 and 1902. |
| 33 | A gap, and nothing twice. But a log whose times are moved to the present minute counts again beside its gap, as new lines after a truncation must. |
| 16 | Two cases are gaps in today's tests. That between two looks still fails, and has its twin test. |
| 118, 198, 407, 490 | They pass. |
| 29, 105, 106, 294 | They fail, in just the histories of their twin tests. |
| 494 | Five of eight pass. In two the branch gets the very requests of a replay. The last is bug 1904. |
| 20 | An empty folder passes. Two cases with no note of the batches fail, like `TestAnOldFolderThatNoNoteShowsIsTheTwinOfARestart`. The move to etcd is bug 985. |
| 100, 546 | An unwitnessed revocation now outlives the disk. Four cases on a fleet's first day give an exact answer before the witness dials, like `TestALostChangeThatNobodyShowsLooksLikeNoChange`. Two of those, a new folder beside an old etcd, were not marked at `bae4d86b`. Today's test of that case ages the fleet first. |
| 568 | It fails, and is open. A thief that dials after a witness with no receipt now enters the mark too, until `accept-roster`. |
| 610 | The machine is refused, where the old test wanted it listed. |
| 504 | It fails: the refusals of two processes have the same words. The test is about the pause of an earlier build's branch. |
| 297, 508 | Their helpers are gone. Their successors were read, have the same numbers and limits, and pass. The case of an earlier build's bundle has none. |
| 34 | Not run. It is open as bug 949. |
| 185, 197, 334, 375, 392, 417, 418, 422, 512 | Not run: the audit, the seats and the merging of stores are gone. The tests of fleets below tell some of their stories. |
| 103, 104, 196, 199, 296, 515, 530, 566, 572, 575, 576, 605, 612 | But for 196, which is below, each still has a test of its old name. Their cases in `roster` and `engine` that are gone were not run. |

Also not run: the follower with no times of birth, with lines that have no time, in a folder that it may not enter, and outrun by dated files.

## The 46 tests of fleets

Seven are among those above. Of the other 39, 37 compiled with their old helpers, and five of them pass. The messages of the 32 failures were read, but not every body:

- Most want a 503 or an exact answer without etcd, or an unconfirmed change, and get `unverified` or `unwitnessed`.
- Others want two stores merged, or a lost one mended by an edit. They get a refused start, or a 503 until `accept-roster`.
- Three depend on a file or a record that is gone, or on bounds for a revoked branch.
- One gives a wrong exact answer: a snapshot of a new fleet's etcd, as under bug 546.

## A lead

`lab check --forgetful --branches 4`, with seed 824362272, broke `windows` twice in 17,846 tests. One snapshot of a restored branch, whose loss was accepted, began at seq 0 in one view and at 189 in another.
Neither question had a window, and both answers had all since `kept_since`, as P38 demands. The judge infers one edge for both. The cause was not found, and no waiver was added.
