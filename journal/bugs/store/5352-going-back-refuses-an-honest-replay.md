# Bug 5352: after going back to 0.3.0, an honest replay does not pay

**Found by** a model testing the fix of [5150](5150-other-spaces-pay-for-a-lost-batch.md), which caused it.

**How it showed.** A producer's batches had ids under 0.3.0, and none after the upgrade. The shop went back to 0.3.0, and stayed `behind` after a full replay.

**Cause.** The claim had the spaces' sum as a number and four bytes. 0.3.0 takes every such pair with a number above 32,767 for a batch's id.

**Fix.** The sum and its count of batches are one last number, with no bytes after it. 0.3.0 stops reading there.

**Test.** `TestASpacesSumGivesAnEarlierReleaseNoId`.

**Cost.** 5 to 10 bytes in such a claim, in place of 7. A sum of over 2³² batches is not claimed.
