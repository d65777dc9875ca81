# Bug 9: a mistyped retention forgot counts for good

**How it showed.** One branch was started with `--retention 35h` for 35 days. The coordinator refused to count it, but the branch forgot all that was older. Without the flag it then did not start.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The store acted on its own flag.

**Fix.** When a coordinator's hello has the same hour and retention, the branch logs them as its `policy`. While its flags differ from that, it ages nothing, and keeps the baselines that the policy needs. A branch whose retention is taken away starts, and answers from its horizon on, with `kept_since`.

**Test.** `test/e2e/retention_mismatch_test.go` and `test/e2e/retention_removal_test.go` in `coordinator`, and `store.TestOnlySettingsThatTheFleetSharesForgetAnything`.

**Cost.** A new field and event in format 5. A new retention frees nothing until the branch has met a coordinator. Until its first such meeting a branch with a retention keeps up to 400 midnights, not 35.
