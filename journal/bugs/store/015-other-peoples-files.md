# Bug 15: the store took other files for its own

**How it showed.** It deleted a file named `keys-2027`, and did not start beside `log-20270105`.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** Any number after the dash made a name the store's.

**Fix.** The number must have twelve digits, as the format always said.

**Test.** `store.TestAFileWhoseNumberHasNotTwelveDigitsIsNotTheStores`.

**Cost.** None.
