# Bug 84: a rush went beyond the share as coordinators came and went (partly open)

**How it showed.** Familiar questions filled a link while a coordinator restarted, joined or stopped. They took 64% of it at first, and 53% after [the ledger](240-the-share-follows-the-questions.md).

**Cause.** Dials do not wait for room. They came on top of windows that brief messages had already filled, and a dial that nobody answers sends about 12 KB.

**Fix.** Every allowance leaves 4 KB for a handshake. A burst of brief messages also stops 20 KB short, and may take that only at the pace of an ordinary message, which leaves room for dials that keep failing.

**Test.** `TestTheShareHoldsInARushOfFamiliarQuestionsAsConnectionsChange`.

**Cost.** At 128 Kb/s an allowance is 2.6% smaller, and a burst of brief messages has about 60% of it in place of 73%. Faster links lose the same number of bytes. The reserves are sized for one coordinator that does not answer.

**Still open.** Beside two dead coordinators a full link of 128 Kb/s carried 52%, and beside four 64% (the marked `TestTheShareHoldsBesideTwoDeadCoordinators`). Rarer dials would bring [bug 85](bug-85-long-outage.md) back.
