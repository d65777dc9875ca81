# Bug 976: one member of etcd could stop the answers

**How it showed.** With one follower of three paused, answers stalled for 5 to 8 s. And with spaces after the commas of `--etcd`, only the first member was used.

**Found by** a model testing the operator's tools.

**Cause.** The tickets of [965](965-a-far-coordinator-starved.md) were sent to one member only. The URLs were not trimmed.

**Fix.** Tickets go to another member after 0.1 s, as other calls do. Spaces are dropped.

**Test.** `roster.TestATicketDoesNotWaitForASilentMember` and `TestEtcdsMembersMayHaveSpacesBetweenThem`.

**Cost, and what is left.** A ticket that arrives again after its deletion holds the others for up to 3 s.
