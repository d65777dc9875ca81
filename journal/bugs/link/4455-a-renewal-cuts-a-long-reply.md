# Bug 4455: a renewal cut a long reply

**How it showed.** A branch returned from TCP to UDP during a question with a `wait` of 900 s. After 312 s the answer lacked it, as `restarted`.

**Found by** a model testing links on the kernel's own networking.

**Cause.** Both ends closed a replaced connection after five minutes, though its reply was still coming.

**Fix.** The five minutes count from the last piece of a message, by one rule at both ends (`endpoint.drain`).

**Test.** `link.TestAReplacedConnectionLastsForAsLongAsItsCallsMove`.

**Cost, and what is left.** One store for each piece. While both connections are asked, the old one has only half of the share.
