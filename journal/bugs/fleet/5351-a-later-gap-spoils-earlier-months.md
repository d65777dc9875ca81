# Bug 5351: after the upgrade, one old gap makes a shop's earlier months incomplete for good

**Found by** a model testing the fix of [4060](4060-an-older-build-left-a-stale-total.md), which caused it.

**How it showed.** 0.3.0 stored December whole, and the shop had a gap of 5 s in January. After the upgrade December was incomplete, if the shop had been removed, or was healthy in a fleet with a retention.

**Cause.** An entry has one flag for a gap and for late lines. `Hindsight` took any later entry with it for late lines of any time.

**Fix.** It first uses the times that are known.

| The shop | What dates its flaws |
| --- | --- |
| has answered since the upgrade | Its revisions, so the flags are passed over. The sign is a sound entry that goes on from the old ones, with no accepted loss in the month. |
| has not | Its accepted gaps. A flagged month or day that one touches is read down to its hours, and a flagged part that none touches still counts as late lines. |

| Rejected | Why |
| --- | --- |
| Any revision in the mark as the sign | A new disk has revisions too, and knows nothing of the old one's late lines. A shop that was only full has none. |
| Judge a flagged month as a whole | One accepted gap would hide the late lines of all its other days. |
| The hindsight in the mark's claims | It is the most over a producer's life, and many begin with a gap that has no start. |

**Test.** `TestAnEntryOfTheFirstFormatIsWholeOnlyOnProof`.

**Cost.** A report reads the days of each such month and the hours of each such day: up to 55 more records for a gap, and only for entries of 0.3.0. It was not timed.

**What is left.** [5353](5353-an-old-gap-whose-time-nobody-kept-open.md).
