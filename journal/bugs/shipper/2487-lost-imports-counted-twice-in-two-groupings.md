# Bug 2487: lost imports counted twice in two groupings

**How it showed.** A branch lost two imports of one file each. One command with both files succeeded, and left it behind. Each file was then imported again, and the answer was exact with every line twice (`lost-imports-count-twice`).

**Found by** a model testing the fixes of imports.

**Cause.** A lost import may bring old lines, and the check of [1261](1261-a-lost-import-was-run-again-after-one-of-a-copy.md) leaves out its own files.

**Fix.** No new batch may have a line within the offset that the branch has for its file.

**Test.** `e2e.TestLostImportsCountOnceInAnyGrouping`.

**Cost.** One comparison a line. The branch then has every line, but needs `accept-loss` for the batches under the old names.
