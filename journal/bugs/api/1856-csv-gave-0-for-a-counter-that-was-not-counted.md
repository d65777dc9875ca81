# Bug 1856: CSV gave 0 for a counter that was not counted

**How it showed.** For a counter that a branch had never counted, tables said unknown. The CSV of `traffic`, `item` and `history` said 0, and that of `top --also` had an upper bound of 0.

**Found by** a model testing clients and outputs.

**Cause.** The cells had rules of their own, which knew only of a branch that had counted nothing at all.

**Fix.** `countCell` asks the table's rule. A counter in `also` that was partly counted has no upper bound, in the console's export too.

**Test.** `display.TestNoCSVGivesZeroForWhatWasNotCounted`.
