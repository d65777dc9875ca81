# Bug 192: a kept answer lost its `not_fed`

**How it showed.** `e2e.TestAKeptAnswerStillSaysThatABranchWasNotFed` failed once on a busy machine. An answer from a snapshot that lacked six hours was served for `max_age` with no `not_fed`.

**Cause.** It was found by reading, since the failure did not come back in 20 runs. A branch told a connection once that it was not fed. If a poll had that news and a question's reply overtook it, the question's report was kept as fed.

**Fix.** While a branch is not fed, each question's reply has its feeds.

**Test.** `branch.TestEachQuestionIsToldThatABranchIsNotFed`.

**Cost.** Those replies are longer by the names and problems of the feeds.
