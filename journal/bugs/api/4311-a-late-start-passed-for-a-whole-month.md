# Bug 4311: a late start passed for a whole month, and a history dropped months

**Found by** a model trying months as a new user (3644), and one trying the console.

**How it showed.** A shop whose import began in mid-month had plain figures, but "unknown" for its 0 errors. `history --period month` left out months with no word.

**Cause.** The report's rule took a late start for a doubt only beside a 0. A history did not say what it lacked.

**Fix.** Such a shop is marked "began late", and every row that has it is a lower bound. The status stays `exact`: a shop that opened that day leaves the same bytes, and would otherwise make its month incomplete for good. A history has `not_kept`, and says so.

**Test.** `TestAShopsFirstMonthIsALowerBoundInEveryRowThatHasIt` and `TestAHistorySaysHowManyPeriodsItLeavesOut`.

**Cost.** A fleet's total has `≥` for each month that began before one of its shops did, unless that shop was closed for it.
