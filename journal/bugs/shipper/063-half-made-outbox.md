# A half-made outbox

**How it showed.** If the disk filled while a shipper was making its outbox, every later start died of SIGBUS.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**The cause.** bbolt writes a new file's first pages in place, and later maps them without checking that they are all there.

**The fix.** The file is made under another name and renamed. One that is too short to have those pages holds nothing, and is made again.

**Tests.** `ship/half_made_ledger_test.go` and `TestAnOutboxWithoutItsFirstPagesIsMadeAgain`.

**The cost.** Nothing.

**Tests that are gone.** Commit `540b1430` took out all that this entry names.
