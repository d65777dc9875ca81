# Bug 4103: a gap hid a producer's own key `(other)`

**Found by** a model testing answers.

**How it showed.** After a gap in one shop's log, `among_answered` lacked that shop's part of a key named `(other)`, though no branch was full.

**Cause.** `item.Unnamed` gave an amount and a reason as one level. A branch took any that was not 0 for an overflow, and left the key out.

**Fix.** An amount is a `Level` and a reason is a `Reason`, each with its own method. The key is left out only if there is an amount. A struct of two arrays was tried first, but coordinators' saved views have the type in gob, and could no longer be read. So the bytes stay as they were.

**Test.** `TestAGapLeavesAProducersOwnOtherKeyInTheTable`.

**Cost.** None.
