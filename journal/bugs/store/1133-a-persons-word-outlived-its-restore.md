# Bug 1133: `--no-new-producers` outlived its restore

**How it showed.** A new machine was restored with `--no-new-producers` by mistake, and then again without it. The answer was exact without the 500 requests of a producer that had begun after the backup.

**Found by** a model testing the known issues.

**Cause.** The note took a folder that was restored with that word for a whole one, and so explained the second restore.

**Fix.** A note follows a folder only once that has been whole. Each restore before then needs the word anew.

**Test.** `branch.TestAPersonsWordHoldsOnlyForItsOwnRestore`, in place of the test that asserted the opposite.
