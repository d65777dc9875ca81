# Bug 2971: a second start under another path leaves a wait (open)

**How it showed.** A shipper was running, and was started again by hand with the same `--data`. The log's path was misspelt, relative to another folder, or a link to the file. That start was refused, and answers stayed incomplete until `retire-feed`, as its message says.

**Found by** a model trying the fix of [2900](2900-a-refused-shippers-log-was-left-out.md).

**Cause.** Another path is taken for another log, which the branch must await.

**Fix.** None. A start could report no wait if its log does not exist, but a real log may be absent too: it comes later, or has only dated files. Its lines would then be left out of exact totals.
Following links would mend only one of the three forms. A link to the log's folder does no harm.

**Test.** `e2e.TestASecondStartUnderAnotherPathLeavesNoWait` is expected to fail.
