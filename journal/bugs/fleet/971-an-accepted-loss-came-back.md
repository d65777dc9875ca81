# Bug 971: a returning coordinator revived an accepted loss

**How it showed.** In `returning-coordinator-revives-loss`, a coordinator had missed four restarts of a branch, and the acceptance of its loss. On its return the branch owed those batches again.

**Found by** a model testing headquarters.

**Cause.** An acceptance names four epochs, and the old mark's was not among them.

**Fix.** An acceptance from a full mark also names its time. That forgives a mark of a lower generation that last rose before it. The time travels as one more epoch, so no format changes. More epochs would only have moved the limit, and made every mark larger.

**Test.** `roster.TestAnAcceptanceForgivesAMarkThatHasMissedAnyNumberOfRestarts`.

**Cost, and what is left.** This trusts the coordinators' clocks in one case: the lost disk comes back after the acceptance, and reaches only a coordinator that has not heard of it and whose clock still shows an earlier time. Such an acceptance takes five of the 16 places.
