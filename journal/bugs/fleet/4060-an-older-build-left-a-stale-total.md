# Bug 4060: a total that b2086de3 left stale passes for whole until its shop answers

**Found by** the model that fixed [bug 4052](4052-a-stale-month-passed-for-whole.md), from reading.

**How it shows.** b2086de3 stored a month, and lines were then imported or shipped into it. After the upgrade the report is `stored` without them, unless the shop has been connected for one pass of the keeper.

**Cause.** That build recorded no revision. The keeper fetches each of its entries once more, and old gaps and late lines count as a revision, but neither helps while the shop stays off.

**Fix.** Such an entry has the flaw `Unconfirmed` until its branch gives a new one. Its numbers stay in every report. A report calls it whole only on two proofs (`totals/hindsight.go`): that the batch after its last lies after the period, and that no later batch told of a gap or late lines.

| The shop | Its proofs |
| --- | --- |
| is off | The record that b2086de3 saved of it, if that is as new as the mark: its edges, and its last flaw. |
| has been removed, has lost the disk, or no longer keeps the month | That record, or else the entries of the later months, days and hours, as far as they follow one another. |

On the real programs, seven shops were upgraded while off. The plain, the idle, the removed and the one with a dead disk stayed `stored`. Those with an import, with late lines, and with an import and then a dead disk were incomplete. b2086de3 had called all seven `stored`.

| Rejected | Why |
| --- | --- |
| Doubt all such entries | Every month of a removed shop or a lost disk would be incomplete for good. |
| Doubt only what a later entry contradicts | A shop that goes off within the hour of an import has no later entry. |
| Later entries alone, for a shop that is off | Late lines count in the present hour, which is not stored yet. |
| Judge once, when the file is merged | It reads every hour of every year, and a shop may be removed later. |

**Test.** `TestAnEntryOfTheFirstFormatIsWholeOnlyOnProof`.

**Cost.** A report with such entries reads up to 100 more records. A shop that had a gap since the month, or whose record is older than its mark, is missing until it connects. A disk that died with no later traffic stored leaves its last month incomplete for good: an import followed by that death leaves the same bytes. A tester's script that kills a disk two seconds after its import, and then upgrades, meets just that.

**What is left.** Late lines in the last, unfetched hour of a disk that died under b2086de3 are lost with that hour. As for a revision that nobody heard, no earlier month shows it.
