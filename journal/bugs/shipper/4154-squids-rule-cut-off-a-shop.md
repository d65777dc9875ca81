# Bug 4154: Squid's rule cut off a shop

**Found by** a model testing the guards.

**How it showed.** After `join --ship squid` through the shop's own Squid, the branch's next CONNECT got 403.

**Cause.** Our rule denied ports 7070 and 7071 at every host.

**Fix.** It denies them only on loopback, the one place where a node has no tokens, and adds the receiver's 4318. Sparing local clients instead would still have cut off other shops behind the same Squid.

**Test.** `deploy.TestABranchCanDialHeadquartersThroughItsSquid`.

**Cost.** The setup must be run again. Where the rule falls back to `miss_access`, Squid does not wait for DNS, so a new name for loopback can pass it. The node still refuses Squid's user.
