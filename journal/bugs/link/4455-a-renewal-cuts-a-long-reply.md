# Bug 4455: a renewal cut a long reply

**How it showed.** A branch returned from TCP to UDP during a question with a `wait` of 900 s. After 312 s the answer lacked it, as `restarted`.

**Found by** a model testing links on the kernel's own networking.

**Cause.** Both ends closed a replaced connection after five minutes, though its reply was still coming.

**Fix.** The five minutes count from the last piece of a message, by one rule at both ends (`endpoint.drain`).
That alone was not enough: small questions on the new connection took half of the share, and the answer was `over_budget` after 935 s, where it takes 583 s with no renewal. So a replaced connection has three quarters of the share while its replies arrive. In the model a reply of 358 s then takes 488 s, and not 764.

**Test.** `link.TestAReplacedConnectionLastsForAsLongAsItsCallsMove` and `TestAReplacedConnectionKeepsMostOfTheShareForItsReply`.

**Cost, and what is left.** One store for each piece. Until the old reply has come, new questions have a quarter of the share, and it can still take a third longer than was planned. The real question is no longer cut, but still ends `over_budget`: see [bug 4461](4461-a-renewal-delays-a-long-proof-open.md).
