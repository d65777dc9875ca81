# Bug 2921: a query in its own field did not wait for the fleet's rules

**How it showed.** A new shipper that had not heard the fleet's `drop-param` made keys with the token, from lines with `args=token=secret`.

**Found by** a model mending [2826](2826-waiting-lines-keep-dropped-parameters.md).

**Cause.** Only lines with a question mark waited. `$args` has none.

**Fix.** Until the rules are known, a second parser reads the lines first, and they wait if a key would have a query.

**Test.** `ship.TestNoKeyKeepsAParameterThatTheFleetDrops`, with the query in a field of its own.
