# Bug 47: a rotation did not drop a thief who sent no beat

**How it showed.** The holder of a stolen `coordinator.pem` went on reading a branch after `rotate --stolen`.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** A connection serves calls from its start, but began to watch for rotations only at its first beat.

**Fix.** It watches from the start. One that has had no beat in 20 s is ended, so that the address is dialled again.

**Test.** `TestARotationDropsAThiefWhoNeverSentABeat`, whose thief now speaks `treetop/4`, and `TestAConnectionThatIsNeverAdmittedEnds`.

**Cost.** None.
