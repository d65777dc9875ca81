# Bug 4004: a report chose its branches by rules of its own

**Found by** a model testing the operator's tools, and one checking a record of requests.

**How it showed.** With a removed shop, a report lost it after a label was respelt, took a misspelt `where`, and asked no shop if a value was only the removed one's. It never named closed shops. A shop that was removed after an accepted loss was in no answer at all.

**Cause.** `branchesOfMonth` compared stored labels as they were spelt, swallowed the refusal of `where`, and dropped the list of closed branches. It and `removed.go` took empty progress for "never counted", but an accepted loss empties it.

**Fix.** `question/report_scope.go` uses the lists of closed and removed branches that other questions use, and checks `where` against the roster and the removed branches together.
Stored labels take the roster's spelling. A removed branch that lacks a label of `where` is listed as missing, with no counts. One whose value the roster no longer has is named in `removed`. `closed` and `removed` are in the JSON, the table, the CSV and the console.

Labels in a removed branch's mark were not needed. The stored days have them as they were in the month, and a branch with no stored day is listed as missing.

**Test.** `TestAReportCountsOrNamesEveryBranchThatMayBelong`, and "closed" and "written off, and then removed" in `TestEveryKindOfQuestionKeepsEveryRule`.

**Cost.** Two fields in a report, and two kinds of row in its CSV. After a label is renamed or added, a report by it is incomplete for the months of branches that had left by then.
