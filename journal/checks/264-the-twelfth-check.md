# The twelfth check

Four testers who had written none of the code ran it, one after another. Every node was its own process, and the machine was shared.

| Build | Random runs | Pass `-strict` | Faults | Answers | Beyond the known issues |
| --- | --- | --- | --- | --- | --- |
| `0b7d7d2`, before the fixes | 72 | 22 | 9,810 | 170,267 | bug 588, and new cases of 20 and 224 |
| `f1ca775`, `8f7e5dc` and `2fd08c2` | 42 | not kept | 7,911 | 60,949 | a new case of 118 |
| `81cf55c` | 14 | 2 | 2,665 | 20,742 | nothing |
| `beeeaa2`, with the last fix | 14 | 6 | 2,609 | 20,152 | nothing |

From the second row on, each pass also had 35 scenarios, 2 runs of the lab, 20 upgrades from `368bc46` and `0b7d7d2`, and stories for P14, P62, P63, P67, P68 and P71 to P73. The faults and answers include the scenarios and the lab.

No answer was false of the snapshots that it named, and no upgrade lost anything. But **on `beeeaa2` three exact answers lacked an acknowledged batch**, each in a scenario that takes a branch's whole disk back (bug 20).
The same scenarios pass if only the folder goes back. Bug 530 showed in one random run on `81cf55c`. The other runs that fail `-strict` have the 503s of bugs 103, 104, 118 and 198, or bug 224. Rules assigned those, and few were traced by hand.

Five earlier runs broke a rule outright. Two starved a question while coordinators were killed, which may be bug 540. One was bug 520. Two were mistakes of the checker: a port that was used twice, and a batch that got 503.

## With 2,400 branches

One of the authors ran [the eighth check's command](255-the-eighth-check.md#with-2400-branches) on `beeeaa2`, with nothing else on the machine. All 868 answers were checked, and none was wrong. No link carried over 43.7%.
In the first minute 34 of 225 questions were refused, where 24 had been, and the longest wait was 57 s. With the faults and the killed coordinator none was refused. After the faults all six answers were exact.
The emulator did not keep time, so the run says nothing of speed.

## The checker

It is a new copy of the separate one, with an etcd of three members, splits, kills during a start, full disks and damaged packets. Its first tester loosened three rules after seeing results. The second tightened them again, and a third read that one's own mend.
Its administrator runs `accept-roster` after a store has lost its disk.

## The testers

Three began on `0b7d7d2`, for an hour each: of the core, the clients and the operator's tools. They made 14 finds. Others then attacked each fix and read the changed tests, for 10 to 30 minutes, and most of them found a regression or a gap.
Those were mended or undone, or are among the known issues. Parts of the fixes of bugs 474, 576 and 611 were undone, and so was that of 612. The last mends of 566 and 608 were rerun and read, and not attacked.

A second reader went through the arguments for 24 open bugs. Thirteen had a case with neither a sound argument nor a failed attempt. That led to the fix of 374, to narrower bugs 20, 407, 494, 512 and 546, and to failed attempts at 100, 105, 196, 197, 392, 490 and 572.

## Ideas that nobody has tried

- **494.** To log each batch's tag, and to claim several.
- **197.** A seat for an unknown coordinator, once a branch shows a stamp that this etcd did not give.
- **296.** Never to use written-off numbers again, which would change P5.
- **566.** A revocation's time in the stamp. **118.** A secret for backups. **610.** A warning in `revoke`.
- **575**, **515**, and `over_budget` at the deadline for **505**.

## Suspected, and not shown

- The wait for witnesses also runs out while no branch can reach the coordinator, as before a change of DNS.
- `accept-roster --dead-coordinators` may write off a live coordinator whose watch is on a paused member of etcd.
- A revocation that an outdated coordinator confirms may be lost if etcd and `fleet.db` are then both put back.
- Archived logs that are put back after over 7 days and 1,000 newer files may count again.
- A branch's start takes only ENOSPC for a full disk, so a quota may stop it.

One tester also saw two lines go unnoticed in a deleted log that was overwritten with noise while it was still open. That was not traced.

## Not checked

Real power cuts, reverts with memory, clocks that differ between coordinators, members of etcd that are cut off from each other, and signing in.
