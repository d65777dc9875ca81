# Bug 80: a healthy branch was listed as over budget on an estimate

**How it showed.** With one branch down, another that had listed both of its directories at once was `over_budget`. And a busy branch with 7,000 leading items of its own was dropped, because the other links were thought slower than they were.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** A round that looked too long left a note of whom to blame, and any inexact answer used it, whatever had made it inexact. And a last round that one branch's survivors made look too long for the others was not tried, lest a liar get them all listed.

**Fix.** The note is forgotten once everyone has answered a round from which nothing was left out. Nobody is blamed if the branches that answered have said all that the proof needs.
The round for one branch's survivors is now tried. If it does make others late, the answer does without that round's lists, counts those branches by their reports on the same snapshots, and lists only the one. The scheduler does not hold that lateness against them.

**Tests.** `test/e2e/answers_budget_test.go`, `plan/honest_outlier_test.go`, `plan/limits_test.go`. `TestOneBranchCannotPutTheOthersOverBudget` passes unchanged.

**Cost.** A branch that lies about thousands of survivors can keep the others' links busy until a question's deadline of 30 s. Before, it could for the budget of 20 s.
A round that looks over ten times too long is still not tried.

**Holes in that fix.** No bound was false, but `plan/trial_test.go` shows three wrong lists:

- A branch that died or broke the protocol in such a round passed for one that had answered, and the healthy outlier was listed in its place. The scheduler now says which branches the round was too much for (`Round.Overran`), and only those are spared.
- A branch whose link was thought fast enough was not spared, so a liar could still get it listed. Now it is.
- If the round was a list of everything, the answer had no rows. It now has those of the reports.

**Rounds that looked hopeless.** Of 1,000 questions with estimates that were up to ten times off, one (seed 247) gave up after 3 s. A branch without a fresh histogram could send only the ceilings that seemed to fit a quarter of the budget. It raised
its threshold, which left only a list of everything. It may now send what fits the rest of the budget. So a stale catalogue can make the second round up to four times as long.

Trying every last round, however long it looks, was tested too. It fills the links until the deadline for each question that really is hopeless, and `TestTheWaitThatIsQuotedSuffices` failed with it. So that rule stays.
