# Bug 1134: batches were acknowledged beside a read-only note

**How it showed.** A branch ran with its identity's folder read-only, and acknowledged a new producer's batch while cut off. It was later restored beside that note, which passed for complete. The answer was exact with 2 for 502.

**Found by** a model testing the known issues.

**Cause.** A note that could not be opened at the start drew only a warning, and a read-only folder can keep no trace of that.

**Fix.** Nothing is logged or acknowledged until the note can be written. Each write tries to open it again, so room or a remount is enough. If another process has written it meanwhile, the branch asks for a restart. A note that is there and cannot be read stops the start.

**Test.** `branch/note_unwritable_linux_test.go` and `TestANoteThatCannotBeOpenedStopsUpdatesUntilItCan`, in place of tests which asserted that updates go on.

**Cost.** A branch whose identity is on a read-only mount counts nothing until that is moved. It still answers questions.
