# Bug 4059: a change of zone moved months that had been counted

**Found by** a model following leads.

**How it showed.** A shop imported while its link was down, or its loss was accepted. The next change of zone then held for the past too, and its months were refused or not found.

**Cause.** Marks with no progress were taken for "nothing has been counted".

**Fix.** That now needs marks that have never counted, a store with no counts, and a fresh reply from every branch that has ever connected.

**Test.** `TestAZoneHoldsForThePastOnlyIfEveryKnownShopSaysThatItHasCountedNothing`.

**Cost.** In a fleet that has counted nothing, a change of zone waits up to 5 s. If a shop is away then, past days keep the old zone.
