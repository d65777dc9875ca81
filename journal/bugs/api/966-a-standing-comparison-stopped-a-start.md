# Bug 966: a standing comparison stopped a start

**How it showed.** The case `standing-compare-stops-start` failed on real processes.

**Found by** a model testing standing questions.

**Cause.** A start held `compare` against the present time.

**Fix.** It checks only the form.

**Test.** `coordinator.TestAStandingComparisonIsCheckedOnlyForItsForm`.

**Cost, and what is left.** None is known.
