# Bug 52: a claim spelt Groups stood in for groups

**How it showed.** A person whose provider passed on an attribute named `Email` or `Groups` could sign in as someone who is allowed.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** Go's JSON decoder matches a struct's fields in any case.

**Fix.** Claims are read into a map, by their exact names. A subject that differs from the exact `sub` is refused.

**Test.** `TestAClaimThatIsSpeltLikeAnotherDoesNotStandInForIt`.

**Cost.** A provider must spell these claims in lower case, as the standard does.
