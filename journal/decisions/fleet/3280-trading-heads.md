# 3280: coordinators trade heads around a forwarded ranking

**The problem.** [Forwarding](3080-a-mirrored-standby.md) broke P30 and P31 for a client with one URL. A coordinator that had counted a branch passed on answers with no bounds for it, from an active one with a new disk.
After a takeover it bounded a branch at an earlier snapshot than it had just passed on. `lab check` held each answer to the coordinator that made it, and so saw neither.

| Option | Verdict, by reasoning |
| --- | --- |
| Mirrored reports as bounds | The standby would have to learn of every gap and flaw in the same order. |
| Heads in the stream of views | They lag by 50 ms, or for good if the stream is stale. The promise would hold only usually. |
| The standby notes the snapshots that it passes on | With no head to bound by, it keeps P31 by breaking P30. |
| The standby answers whenever the reply's bounds are older than its own | Some shop is always away, so both would always ask. It does nothing for a takeover. |
| **Trade the heads before and after** | Built. A restart already goes on from saved heads, so the bounds need no new proof. |

Before it forwards a ranking, a coordinator gives the heads that its own answers rest on. Afterwards it takes the other's, and saves them. If either fails, it answers by itself.
A head that is after the branch's own record is kept beside that, since the branch tells each recap as a difference from the last.

**Cost.** When all 2,400 heads have moved, which is at most once a second, a trade takes 720 KB and 55 ms of cores, half at each end (`BenchmarkATradeOfAllHeads`). A forwarded answer also waits for one more sync.
After a takeover, a branch that is away is bounded at the newer head from pieces, which is looser than an old report. A coordinator with a new disk has only roofs.
Heads are the first thing from another coordinator that a bound rests on. They have a checksum, and come from a peer whose whole answers are passed on anyway.

**Wrong guesses.** `TestNoAskerSeesABranchGoBackWhoeverAnswers` found the first two, and a reader the others.

- *It is enough to say how new each kind of report was.* An answer may also name the bare head. So every report from before a traded head counts as let go.
- *A head need never go back to where it came from.* The other may answer at that head, while its source still has an older report that it would use. So it goes back once the other has answered by itself.
- *The higher seq is the newer head.* A false one would last for ever. Any read that leaves after the head came replaces it.
- *A restart takes the saved head.* It takes a saved record with a higher serial, which a late reply can make. The record is now saved with the head's.
