# Bug 46: a stranger's handshake could hold 1.6 MB

**How it showed.** 250 hellos that were cut into frames of one byte held more than all 4,096 handshakes are allowed.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** QUIC keeps each frame that comes out of order, at about a hundred bytes for one. The limit counted handshakes, and not what they held.

**Fix.** Each handshake has a meter (`link/meter.go`), which QUIC tells of every frame through its tracing interface, so encrypted frames count too. At 40 KB, or at a hello or chain of over 4 KB, the handshake is ended. QUIC has no call for that, so its next write is made to fail. An applicant's certificate may have no URIs, which take the most memory to parse.

**Test.** `TestStrangersHandshakesKeepToTheirMemoryHoweverTheyAreCutUp`, `TestAnApplicantCannotMakeACoordinatorHoldMuch` and `TestABranchsHandshakeKeepsWithinItsBudget`.

**Cost.** A handshake may still hold those 40 KB beside its usual 55, and what TLS unpacks from 4 KB. Packets that are sent again count, so a very bad link could lose a dial: with a round trip of 2 s and 20% loss, the worst of 30 dials drew 25 KB.

**Tried since.** Applications with a name of 64 letters drew at most 25 KB, after up to 45 rotations and on links that lost 30% or repeated half of their packets. Of six kinds of certificate chain of up to 4 KB, the worst held 97 KB of heap in all, against 34 KB for an ordinary applicant.
