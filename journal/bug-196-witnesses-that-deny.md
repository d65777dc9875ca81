# Bug 196: witnesses that deny a change (open)

**How it shows.** A coordinator is cut off from etcd. Another confirms a change, with just enough branches as witnesses. Two of those then go back to their old stamps, and dial the first.
They complete its majority, and it answers without the change, even exactly. A rogue can do that, and so can a branch whose disk is rolled back, or which could not save its stamp and restarts.

**Cause.** The two quorums of [bug 17](bug-17-cut-off-from-etcd.md) are sure to share only two branches, or one in a fleet of under four.

**What was mended.** They used to share only one in every fleet. Under four branches, two would take every branch as a witness, so no revocation could be confirmed.

**Why the rest stays.** Take two runs. In one, etcd is down, nothing has changed, and the two branches restart. In the other, the above happens. The first coordinator gets the same messages in both.
Refusing in both would take the vote of every branch that restarts during an outage of etcd, and would still not stop two rogues, which need not restart. Larger quorums only move the number.

**Test.** `coordinator.TestTwoWitnessesThatDenyAChangeMakeNoMajority`, marked as expected to fail, and `TestOneWitnessThatDeniesAChangeMakesNoMajority`.

**Meanwhile.** Stop a coordinator that is cut off, or ask one whose `treetop_ledger_up` is 1.
