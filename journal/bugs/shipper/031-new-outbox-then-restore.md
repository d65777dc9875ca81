# A new outbox, and then a restore

**How it showed.** A disk died. On the new one a shipper counted the logs into an empty branch, and the operator then restored the backup. The shipper replayed everything on top of it, so the lines in the backup counted twice.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**The cause.** The shipper looked for another outbox's batches only when its own was new.

**The fix.** The outbox lists the other outboxes that it has made way for. The shipper asks the branch for the producers of its name at each start, at each new epoch, before each replay and every five seconds, and stops if one is not on the list. Its first batch is always empty, so no lines reach a restored branch without a replay. With `--from-end` it begins again as a new producer, and answers admit the gap.

A batch that is sent again is also the same as before. The outbox records the keys that a branch has refused, the batches of an earlier build are parsed as that build did, and the empty batch under the bare name is always the same. The exceptions are a counter that the branch no longer has, and the empty stand-in for a batch whose logs are gone.

**Tests.** `ship/restore_test.go` and `ship/other_outbox_test.go`.

**The cost.** It takes a person, who chooses between the backup and the new count: nothing says where in the logs the backup ends. One more request to the branch every five seconds, and version 4 of the outbox.

**A hole found later.** Two live shippers of one log, with different folders and a left-over `--from-end`, both counted its lines until the next check, up to five seconds later. A shipper now holds a shared lock on one byte of the log's folder, and none takes up a log while another holds that. `TestASecondShipperOfOneLogCountsNothingTwice` shows it. Nor does a shipper come back beside one that has taken up the log, of which the branch may not know yet (`TestAShipperThatReturnsBesideANewOneCountsNothingTwice`). A log that is shipped to two branches needs two names. That the restore takes a person is [bug 111](111-restore-under-a-new-outbox.md).

**Tests that are gone.** Commit `540b1430` took out `TestASecondShipperOfOneLogCountsNothingTwice`, `TestAShipperThatReturnsBesideANewOneCountsNothingTwice` and `ship/other_outbox_test.go`.
