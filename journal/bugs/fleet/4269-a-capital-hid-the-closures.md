# Bug 4269: a header with capitals opened every shop

**Found by** a model testing inputs.

**How it showed.** `Closed_Periods` became a label, with no warning.

**Cause.** That column alone was compared with its case.

**Fix.** It is compared as `name` and `kbps` are.

**Test.** `TestTheColumnOfClosuresMayHaveCapitals`.

**Cost.** None.
