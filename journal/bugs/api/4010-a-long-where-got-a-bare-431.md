# Bug 4010: a long `where` got a bare 431

**Found by** a model testing the sizes that the manual offers.

**How it showed.** 9,000 names in `where` got a plain-text 431, which said nothing of what to change.

**Cause.** The query counts against the limit on headers, which was 256 KiB.

**Fix.** A path and query may have 1 MiB, which names 10,000 branches. A longer one gets a 414 that says what to change, up to the limit on headers of 2 MiB.

**Test.** `TestAQuestionMayNameEveryBranchOfALargeFleet`.

**Cost.** None: connections are charged for each byte of their request.
