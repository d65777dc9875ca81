# Shares of traffic that was not known

**How it showed.** With a branch missing, the shares of a list added up to 300%, or stood as bare facts. An empty list said that no key had any requests.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** A row holds a missing branch's counts from any report that covers the key. `all_traffic` has that branch only if the report was on the very same selection. Tables divided one by the other.

**Fix.** An incomplete list has no shares, in the terminal and in the console. Any other share of a sum that lacks a branch, or that was only partly counted, has ≈, or is `unknown` if its part is 0. An empty list speaks only of the branches that answered.

**Test.** `TestSharesOfAnIncompleteAnswerAreOfTheSameBranches` in `internal/coordinator`, `TestAShareOfUnknownTrafficIsNotGivenAsAFact` and `TestAnIncompleteAnswerDoesNotSayThatThereIsNothing` in `internal/console`, and `TestAShareOfAPartlyCountedCounterIsMarked` in `internal/display`.

**Cost.** One column less in incomplete lists.
