# 1213: What became of the leads on a branch's disk

| Fault or lead | Outcome |
| --- | --- |
| A rise is exact though the earlier window was counted in part, or has no bounds beside a loss | Fixed: 1200. The fleet's rises have no upper bound beside such a branch. |
| The last hour cannot be ranked against the one before | Fixed: 1201 |
| Losing `feeds-heard` drops a stopped shipper | Fixed: 1204 |
| A lost batch takes its gap or late lines with it | Fixed: 1205 and 1210 |
| The lost lines are from before the backup, and no survivor knows their producer | Impossible: `TestAnUnknownProducersBacklogIsTheTwinOfNone`. Doubting all earlier windows was tried, and fails `dead-machine-spoils-all-windows` (1210). |
| A coordinator was away for over 63 restarts | Fixed: 1206. Without the note three restarts can still cost windows, but no wrong answer. |
| New batches pass for a replay | Fixed: 1207 and 1208 |
| An acceptance is dated by a wrong clock | Fixed: 1208 and 1209 |
| A revert with memory, and over 16,384 batches | Fixed: 1208. Open beside a coordinator that lacks the mark: 1607 |
| An empty folder under a wrong path counts | Fixed earlier: 1132 |
| A whole machine goes back unseen, or a producer that nobody knows is lost | Impossible: `TestAMachineThatGoesBackUnseenIsTheTwinOfOneThatRestarts`, `TestAnUnknownProducerIsTheTwinOfNone` |
| After an unseen revert, a plain producer's skip passes for its mistake | Impossible: `TestAPlainGapAfterAnUnseenRevertIsTheTwinOfAMistake`. No stricter rule than those of 105 was tried. |
| Other batches pass for lost ones that have no digest | Impossible: `TestAnotherBatchThanOneWithNoDigestIsTheTwinOfItsReplay` |
| A proxy holds a request until the disk has gone back | Ruled out beside the note, by 1,000 schedules of `TestARequestThatOutlivesADiskHidesNoLoss`. Without it, the whole machine has gone back. |
| Two machines lock one folder on a network file system | Not tried: it takes two machines |
| A busy coordinator is killed, and its heads are damaged | Fixed: 1604. Open for the loss of the whole file: 224 |
| Every mark that knew an epoch is lost, and a coordinator that missed the acceptance keeps its views | Not tried |
| A whole replay still needs `accept-loss`: a plain producer has no gap to show, or the backup is very old | Not tried. Each fails closed. |
| Eight disks in a row with no finished replay, or a fleet's store that is lost twice | Not tried. Each fails closed. |
| A converted outbox cannot replay batches from before the upgrade | Ruled out for plain nginx lines, in one run each from `bae4d86b` and `4b159d91` on real processes. After an upgrade, a backup from three batches and a rotation before it was exact unaided. Lines that today's parser reads otherwise were not tried. |
| A second backup leaves out damaged counts | Fixed earlier: 960 and 1038. Mending keys from their second copy was not tried. |
| A bad sector stops all updates; a start over a quota; a blank batch that lacks keys; `feeds` has no checksum | Fixed earlier: 860, 859, 857, 855 |
| A branch forgets by a retention that the fleet has dropped | Fixed: 1211 |
| A boot makes times final after the whole fleet's clocks were set back wrongly | Fixed: 1603. Open for a step forward that is undone while the machine is off: 1608 |
| A second start in one repair forgets flaws or feeds, stops a replay, or spoils every window | Fixed: 1601, 1605, 1602, 1606 |
| A late restore drops a new machine's batches; an early shipper left out full keys; `verify` passes over small files | Fixed: 1371, 1600, 1367 |
| A repeat that adds `Treetop-Lacks-Keys` is a duplicate | Not tried. By reading it is harmless: a batch that keys were taken out of differs, and gets 412. |
| A branch with a gap lacks a new counter, and keeps finite bounds | Not tried. Its finder saw true figures. |
| Late lines of two real shippers; a loss after a baseline that was left unended | Not tried on real processes. The model below has two logs. |
| An old shipper needs hours at a new disk; `Flush` misses an error, or never ends; a producer is named like a report | Fixed earlier: 1137, 1138, 1139, 1130 |

## The models

| Test | Histories | It fails without |
| --- | --- | --- |
| `branch.TestFeedsAndNotesAgainstTheModel` | Reports, retirements, batches, restores, old and empty folders and lost files, on a real branch | the note's texts, in 35 of 40 seeds; the fix of 1204, in 6 |
| `store.TestWindowsHoldTheirOwnRequestsThroughAnyRestores` | Lines in any order, any backup beside the note, replays and acceptances | the fix of 1205, in 1 of 300 seeds |
| `store.TestNoRowOfStartsForgetsAFlaw` | Empty folders, backups and lost notes beside a mark | the fix of 1601, in 37 of 1,000 seeds |

The last found one more form of 1601. None has coordinators, which `fleet`'s stories have.
