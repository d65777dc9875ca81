# A record that Squid had cut was lost unseen at the end of a rotated file

**How it showed.** A URL of over 8 KB was the last that Squid served before a rotation. Answers lacked it, and did not say so.

**Found by** a check of the fix to [bug 350](350-squid-joins-records.md) against a real Squid and logrotate.

**The cause.** A cut record has no newline, so it waited for one that never came.

**The fix.** If a rotated file ends in cut records and one was served, the shipper warns and makes the counters partly counted, once. The cursor stays before them, since Squid may not have closed the file yet.

**Test.** `TestACutRecordThatEndsARotatedFileIsAdmittedOnce`.

**The cost.** Such a record is not counted even if its key is whole. If Squid then adds to the rotated file, it does count, and the alarm was false. The outbox's header gains `CutEnds`.

**Tests that are gone.** Commit `540b1430` took out `TestACutRecordThatEndsARotatedFileIsAdmittedOnce`.
