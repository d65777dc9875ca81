# Bug 4271: `verify` passed over the plans of imports and the feeds' times

**Found by** a model testing the operator's tools.

**How it showed.** It called a folder sound with a flipped bit in `imports` or `feeds-heard`.

**Cause.** Neither was in its list, and the first has a checksum that needs the branch's identity.

**Fix.** `imports` gets the same second checksum as the other small files, and both are checked.

**Test.** `TestVerifyFindsAnyFlippedBitOfASmallFile`.

**Cost.** None. A file `imports` from an earlier release is checked only once it has been saved again.
