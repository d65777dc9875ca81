# Bug 2161: An idle link takes twice its bytes (open)

**How it showed.** A relay between real nodes counted 48 bytes a second up and 60 down over 52 s, with IP and UDP headers. `4b159d91` gave the same.

**Found by** a model testing headquarters.

**Cause.** The promised 30 were measured on the link alone. Real nodes send three packets each way every 4 s, which is the period of the scheduler's watches.

**Tried.** No fix was built. Rarer watches would leave older bounds for a branch that goes missing.

**Test.** `e2e.TestAnIdleBranchIsSentAbout30BytesASecond` is expected to fail.

**Cost, and what is left.** It is 0.4% of a link of 128 Kb/s.
