# Bug 56: a stranger with two addresses kept a connection

**How it showed.** A stranger took a connection during a cut, and then replayed one packet from a second address. The connection never came back.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** A coordinator challenged one address at a time, and the stranger's always came first.

**Fix.** A challenge is now a keyed hash of its address, so every address can be challenged at once and nothing is stored (`link/move.go`). [Bug 120](120-a-raced-hello.md) has the branch's part.

**Test.** `TestAStrangerWithTwoAddressesCannotKeepAConnectionThatItTookDuringACut`.

**Cost.** Replays from many addresses can draw one small challenge each.

**A hole in the fix.** Challenges counted against the coordinator's limit of 10,000 answers a second. Anyone could use that up with rubbish, and an honest branch that a NAT had moved then went unchallenged. They no longer count (`TestAFloodOfRubbishDoesNotStopAMove`, and [bug 227](227-a-flood-kept-a-connection.md)).
