# Bug 4101: a dozen questions took a branch to a gigabyte

**Found by** models testing the limits and a branch.

**How it showed.** Sixteen questions by path or depth took a branch of 5 million keys from 351 MB to 1,000 MB. Twelve by status took a branch of one object to 1,128 MB.

**Cause.** Nothing limited how many reads ran at once. Each table copied the sums of all its groups, and a space's sum had the whole text of every key three times.

**Fix.** See [4107](../../decisions/store/4107-reads-wait-for-memory.md).

**Test.** `TestTheCostliestReadsAtOnceKeepToTheirMemory`, `TestAQueueKeepsToItsRoomAndItsOrder` and `TestASumKeepsToItsEstimateHoweverLongItsKeys`.

**Cost.** Large reads run one at a time. Sixteen of them end no later than they did.
