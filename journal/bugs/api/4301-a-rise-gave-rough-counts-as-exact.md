# Bug 4301: a rise gave rough counts as exact

**Found by** a model testing answers.

**How it showed.** A dashboard polled `sort=rise` with `also=requests`. One row had 125,900 in `answered.values`, for 130,900.

**Cause.** Upkeep asks a view by rise for no rises, and the plan took that for a view by total, whose values may be rough. `answer` then gave a lower bound as a total whenever no branch was absent.

**Fix.** The plan goes by the selection. `answer` takes each total from the proof, which gives none that is rough.

**Test.** `TestAViewByRiseGetsNoPrioritiesWhoeverAsksIt` and `TestARoughValueIsNoTotalOfTheBranchesThatAnswered`.

**Cost.** A view by rise always moves exact values, as was intended. The bytes were not measured.
