# Bug 84: a rush went beyond the share as coordinators came and went

**How it showed.** Familiar questions filled a link while a coordinator restarted, joined or stopped, and took 64% of it. Beside two dead coordinators a full link of 128 Kb/s carried 52%. Dials to six took 60% by themselves.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** Dials did not wait for room, and one that nobody answered sent about 12 KB.

**Fix.** Every packet of a dial is entered in the link's ledger as it leaves. A dial waits until there is room for a handshake, and a packet that finds none is dropped. Messages leave room for one handshake, so dials find it first.
Beside a connection they take at most half of the allowance. They may always have 8 KB in a window, so that no link is too slow to dial over.

**Test.** `TestTheShareHoldsInARushOfFamiliarQuestionsAsConnectionsChange`, and those of `dead_coordinators_test.go`.

**Cost.** At 128 Kb/s an allowance is 2.6% smaller, and a burst of brief messages has about 60% of it in place of 73%. On a full link of that rate, a coordinator that came back waited up to 11 s for the branch, and up to 16 s beside four dead ones.
It may list the branch as unreachable meanwhile.
A small share costs more. With a tenth of 128 Kb/s, a branch was back at three coordinators up to 29 s after their outage, and with a twentieth 58 s, where both took about 10 s.
