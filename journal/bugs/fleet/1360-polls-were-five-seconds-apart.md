# Bug 1360: no poll came within 5 s of the last

**How it showed.** A revocation was confirmed before a connected branch had its receipt. By the same cause a debt, a knock or a stamp could wait 5 s, and a branch that was behind was polled every 5 s and not every 0.5 to 1.5 s.

**Found by** a model writing a test for [568](568-a-thief-raised-a-mark-before-any-witness.md).

**Cause.** A renaming in `6cacbdb7` gave two variables one name, so the least pause between polls became the longest.

**Fix.** They have two names again.

**Test.** `TestTwoChangesInARowAreBothWitnessed`.

**Cost.** A branch that is behind is again polled as often as the manual says.
