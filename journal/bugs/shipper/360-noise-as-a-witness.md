# A shredded file's noise passed for the newest stretch

**How it showed.** A [false alarm](110-false-alarm-of-missed-lines.md) in about one of 2,400 runs of `TestRealLogrotate` with `-seed 965013264080`, combination 10676.

**Found by** repeating that combination with the outbox printed at each look.

**The cause.** `shred` filled a file of 21 bytes with noise that had a newline and no control character. The shipper read it as a new stretch, took that for the newest file, and missed it a moment later.

The same runs showed a second cause. The newest stretch was only a header, and then gained a late line that its copy lacked. The shipper admitted that the stretch had vanished, and raised the other alarm for it as well.

**The fix.** A new rotated file of under 256 bytes is taken for empty if it does not start as text and no line of it fits the format. A newest stretch that has vanished is admitted once, which changes only the shipper's log.

**Tests.** `TestASmallFileThatIsBeingShreddedIsNoStretch`, `TestAStretchThatOutgrowsItsCopyIsAdmittedOnce`.

**The cost.** The bad lines of such a file are not reported.

**Tests that are gone.** Commit `540b1430` took out `TestASmallFileThatIsBeingShreddedIsNoStretch` and `TestAStretchThatOutgrowsItsCopyIsAdmittedOnce`.
