# Bug 4200: a slow branch dropped the end of its own handshake

**Found by** CI. `TestAJoinGetsAShorterRetentionOnlyOnceABranchHasIt` failed one of two runs on a busy machine: a new coordinator was ready after 4 s, and its one running branch was "not connected".

**How it showed.** With 120 copies of that test on one core, 6 of 360 runs failed. A print of each packet of the dial showed that the branch's handshake had ended, and that its last flight first left 4 to 5 s later.

**Cause.** A branch drops QUIC's repeats that come before an answer could have (decision 3620). It took any packet for a repeat that left over 100 ms after the last one came. A branch that needs longer than that to check a certificate and sign so dropped its *first* sending. QUIC then waited for three round trips, doubled for each hello that had gone unanswered. By then the coordinator could have given the handshake up, which cost the branch another 20 s.

**Wrong guesses.** The pause between dials: an idle branch connected within 2.4 s of a coordinator that started at any of 60 moments. A slow start of the coordinator: 48 delays between its opening and running all passed. A longer wait for readiness would have hidden the bug.

**Fix.** The branch goes by QUIC's own account of what is a repeat, as the coordinator did already. Both now share that code, and the 100 ms are gone.

**Test.** `TestABranchThatIsSlowToFinishItsHandshakeLosesNoMoreThanThatTime`. On a link with a round trip of 600 ms, 300 ms of work took a dial from 0.9 s to 4.2 s, and from 1.4 s to 6.3 s if the coordinator started second. Now it adds the 300 ms. None of 360 runs on one core failed.

**Cost.** QUIC builds its trace events for a branch's handshake, which is a dozen packets.
