# Bug 673: what a slot had inherited counted against its next key

**How it shows.** A batch with a count just under 2^50 gets 400, and a producer drops such a batch. No answer is wrong.

**Found by** `treetop lab check --branch-arg=--memory-keys=40`, seed 581147272. The record has no body of the refusal, so that this was the cause there is likely and not proven.

**Cause.** A slot's counter is not reset, and passes on up to 2^40. The limit was on the counter. A key's own part in the tail was also counted twice while it kept its slot.

**Fix.** A counter has 51 bits. Near the limit, the store reads what is spent from the horizon's baseline and `moved`, and limits the rest.

**Test.** `store.TestAKeyReachesTheLargestValueWhateverItsSlotHasInherited`.
