# Bug 492: a mistyped new counter shut a branch out for good

**How it showed.** A counter was added as `purges` at the coordinator, and as `purgse` at one branch. That branch was down for its settings, and with the right name it refused to start. So did its next backup.

**Found by** the tester of the operator's tools.

**Cause.** A folder took a new counter on its own flag alone, and then demanded all of its names for ever.

**Fix.** A start may give another name to any counter but the first, if no batch has named it and all its values are 0. The counter then counts as added: one checkpoint saves the name, no batch is taken before that, and all earlier batches have left it out.
A counter that a producer has used under the wrong name has real counts under that name, and keeps it.

**Test.** `store/counters_rename_test.go`.

**Cost.** A start that mistypes the name of an unused counter is no longer refused. The coordinator reports it, and the next start can undo it. The fix caused [bug 496](496-a-counter-out-of-place.md).
