# Bug 4005: reports and histories took memory first, and were hung up on

**Found by** a model testing the limits.

**How it showed.** 200 reports took 718 MiB under `--memory 256`, and 200 histories 346 MiB. Histories that were still waiting for their points had their connections closed.

**Cause.** A report decoded every branch's days before any reservation. A history reserved point by point, and only its first point could wait. From that point on it passed for a slow reader.

**Fix.** Every kind but a ranking gets all of its room before it is asked, or 429. An asker's time starts only when its reply is ready. A report keeps only the entries of its own branches, and a history no point's holders. See [decision 4020](../../decisions/api/4020-one-path-for-questions.md).

**Test.** `replybudget/work_test.go`, and "little memory" in `TestEveryKindOfQuestionKeepsEveryRule`.

**Cost.** Under a small `--memory`, few histories and reports run at once, and the others get 429.
