# Bug 5350: after the upgrade, a removed shop's month with an accepted gap is stored

**Found by** a model testing the fix of [4060](4060-an-older-build-left-a-stale-total.md).

**How it showed.** 0.3.0 stored December. The shop then told of a gap in December, which was accepted, and was removed. After the upgrade December was `stored`.

**Cause.** `Hindsight` expected a later entry to show every flaw. But a gap marks only the periods that it touches, and not the hour in which it was told.

**Fix.** An accepted gap that touches an entry of 0.3.0 keeps it unconfirmed. The mark has those times. It keeps losses in the same list, and a loss takes nothing from an entry that was read before it. So if the shop has had a loss, only the times that had ended when the entry was read count as gaps.
If the shop's saved record shows a later flaw, and that some gap is not accepted, the entry stays unconfirmed too.

**Test.** `TestAnEntryOfTheFirstFormatIsWholeOnlyOnProof`.

**Cost.** None that can be measured: at most eight periods are compared for each such entry.

**What is left.** [5353](5353-an-old-gap-whose-time-nobody-kept-open.md).
