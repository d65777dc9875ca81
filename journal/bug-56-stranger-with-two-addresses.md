# Bug 56: a stranger with two addresses kept a connection

**How it showed.** A stranger took a connection during a cut, and then replayed one packet from a second address. The connection never came back.

**Cause.** A coordinator challenged one address at a time, and the stranger's always came first.

**Fix.** A challenge is now a keyed hash of its address, so every address can be challenged at once and nothing is stored (`link/move.go`). [Bug 120](bug-120-a-raced-hello.md) has the branch's part.

**Test.** `TestAStrangerWithTwoAddressesCannotKeepAConnectionThatItTookDuringACut`.

**Cost.** Replays from many addresses can draw one small challenge each. They count against the coordinator's limit of 10,000 such answers a second.

**A hole in the fix.** Anyone could use that limit up with rubbish, and an honest branch that a NAT had moved then went unchallenged. A new packet, which only the branch can make, now draws ten challenges a second outside the limit (`TestAFloodOfRubbishDoesNotStopAMove`).
