# Bug 1265: a dropped parameter was kept in another spelling

**How it showed.** `drop-param=f%5Bx%5D`, `é` and `s|g` were accepted and matched nothing, so keys kept their values.

**Found by** a model testing logs.

**Cause.** Keys are respelled, and the names were not.

**Fix.** Names are respelled too.

**Test.** `accesslog.TestAParameterIsDroppedInAnySpelling`.

**Cost, and what is left.** None for plain names. Keys that were stored stay.
