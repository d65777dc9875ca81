# Bug 5151: a region looked whole without a removed shop whose label was not stored

**Found by** a model following up leads.

**How it showed.** A shop was removed, and the roster's column was renamed. The report put that shop in the row with no name, and called its region exact without it. A report with `where` on that region was incomplete. So it was for a shop that left before any of its days was stored.

**Cause.** Only the choice of branches treated an unknown label as any value. The grouping took it for an empty one.

**Fix.** Every named row has such a shop as missing. Its counts stay in the row with no name, and in the total.

**Test.** `TestNoRegionIsWholeWithoutARemovedShopWhoseRegionWasNotStored`.

**Cost.** After a label is added or renamed, its rows are incomplete for the months of the shops that had left by then.
