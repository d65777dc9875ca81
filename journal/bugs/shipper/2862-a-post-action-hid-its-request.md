# Bug 2862: a `post_action` hid its request

**How it showed.** A request that was answered 200 was not counted if its `post_action` got a 404, or went to a block with `treetop_count off`.

**Found by** a model that held the module's lines against what clients got.

**Cause.** The action takes the request over before the log phase, with its own status and block.

**Fix.** The module notes both as the reply begins. The block that answered decides whether a request counts, and after an action the noted status stands. That is before nginx's own filters make a 206 or 304 of a 200, which no counter tells apart.

**Test.** `accesslog.TestAPostActionLeavesItsRequestAsItWas`.
