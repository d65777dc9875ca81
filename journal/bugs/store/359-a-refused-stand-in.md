# A refused stand-in recorded its loss

**How it showed.** A batch with `Treetop-Reported-Loss` and a bad body got 400 and "nothing was applied", but the branch was behind from then on.

**Found by** reading the branch, and then a test.

**The cause.** The branch recorded [the loss](205-a-stand-in-hid-a-loss.md) before it read the body.

**The fix.** It reads the body first. It also refuses a stand-in that has increments or `Treetop-New-Batch`, which the store might refuse later. A stand-in that gets 409 still records its loss, as any batch after a gap records that gap.

**Test.** `branch.TestARefusedStandInRecordsNoLoss`.

**The cost.** Those two kinds of request now get 400. The Go client sends neither.
