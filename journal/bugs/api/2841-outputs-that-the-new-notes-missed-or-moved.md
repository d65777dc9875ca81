# Bug 2841: outputs that the new notes missed or moved

**Found by** a model holding each output against `e805e1da`'s, after a loss and a removal.

| How it showed | Fix | Test |
| --- | --- | --- |
| `prewarm` named no loss, no removed branch, and no shop whose log has no cache status. | It prints a table's notes on standard error, for each list. | `TestPrewarmSaysWhatItsCountsLack` |
| In a fleet with no `bytes_saved` it failed with "also must be one of". | It names `--uncached`. | `TestPrewarmNamesItsFlagInAFleetThatDoesNotCountSavedBytes` |
| In a comparison's CSV, `before_written_off` took the place of `late_start`. | It comes last. | `display.TestTheColumnsOfLossesComeLast` |
| A standing question had up to 6 more series than were reserved. | They are counted. The limit rose by 200, so that every file that was accepted still is. | `coordinator.TestMostSeriesIsEnoughForAnAnswerWithEverything` |
