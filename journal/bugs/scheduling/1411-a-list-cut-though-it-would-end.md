# Bug 1411: a list that would have ended in time was cut

**How it showed.** In a unit test, one of two healthy branches needed 43 s for its pages, of the 70 that a question has. Both were given up after 30 s, and the answer named a wait of 758 s.

**Found by** a model testing questions.

**Cause.** A round goes past its deadline for a reply that is on schedule. That was judged by the reply's size, which one with pages does not tell.

**Fix.** Such a reply is on schedule while the pages that have come have used its link's share. It then ends exactly, after 43 s.

**Test.** `schedule.TestAListThatWillEndInTimeIsNotCutAtItsDeadline`.

**Cost.** If the pages cannot end in time, the question takes 65 s to say so, where it took 30.
