# Bug 2764: a removed shop lowered past totals with no word

**How it showed.** After a closed shop left the roster, last week's totals fell, and were still exact.

**Found by** a model trying the product as a new user would.

**Cause.** The roster defines the fleet, for past windows too.

**Fix.** A removed branch's mark stays, and says when it was last heard. Each answer names in `removed` those that had counted, and were heard in its window or after.

**Test.** `e2e.TestAnAnswerNamesTheRemovedBranchesWhoseCountsItLacks`.

**What is left.** The counts themselves are at the shop. Its labels go with its row, so an answer about any region names it.
