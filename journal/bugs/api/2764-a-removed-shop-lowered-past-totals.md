# Bug 2764: a removed shop lowered past totals with no word

**How it showed.** After a closed shop left the roster, last week's totals fell, and were still exact.

**Found by** a model trying the product as a new user would.

**Cause.** The roster defines the fleet, for past windows too.

**Fix.** A removed branch's mark stays, and says when it was last heard. Each answer names in `removed` those that had counted, and were heard in its window or after.

The first fix went by the roster at the question's end. An outside check then found answers that an edit had overtaken, and that named a branch which they counted, or lacked one unnamed. It now goes by the answer's own roster.

**Test.** `e2e.TestAnAnswerNamesTheRemovedBranchesWhoseCountsItLacks` and `TestAnAnswerNamesAsRemovedJustThoseThatItsOwnRosterLacks`.

**What is left.** The counts themselves are at the shop. Its labels go with its row, so an answer about any region names it.
