# Bug 30: a write torn at the end of a log block lost one entry and kept the next

**How it showed.** After a power cut the branch did not start, or it had a batch without the record of the counters that it left out.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The record reader takes zeros in the last bytes of a 32 KiB block for padding. It skipped the entry that started there, and went on with the next.

**Fix.** Replay works out where each entry must end. One that ends elsewhere is bad, so it ends the log, or is damage if it was acknowledged.

**Test.** `store/log_torn_write_test.go`.

**Cost.** None.
