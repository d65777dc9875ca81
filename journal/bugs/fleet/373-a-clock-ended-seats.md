# Bug 373: a clock that was far ahead ended the other coordinators' seats

**How it showed.** One coordinator is cut off from etcd. Another, whose date is over 14 days ahead, deletes its [seat](../../../docs/internals/fleet-state.md), and confirms a change without waiting for it. The first answers without that change.

**Found by** the tester of the core, who suspected it from reading. A test of the ledger confirmed it.

**Cause.** Each coordinator judged a seat's age by its own date. The holder gave its seat up if it saw such a date, but one that is cut off sees none.

**Fix.** Each renewal also records for how long the fleet's coordinators have run, by their monotonic clocks. A seat ends only when it is 14 days old by both measures.

**Tests.** `roster.TestAClockThatIsAheadEndsNoSeat` and `TestADeadCoordinatorsSeatEndsOnceTheOthersHaveRunForItsLife`. `TestASeatIsGivenUpBeforeItStopsBinding` now ages its seat by both measures.

**Cost.** A seat has the new field `ran`. Days on which no coordinator reaches etcd may not count towards the end of a dead one's seat. An earlier build goes by the date alone, and its seats are judged so too.

**Tests that are gone.** Commit `88096316` took out all that this entry names.
