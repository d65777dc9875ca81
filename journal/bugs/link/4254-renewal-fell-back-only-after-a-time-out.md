# Bug 4254: joining and renewing fell back on TCP only after a time-out

**Found by** a model testing links.

**How it showed.** A shop that may leave only through a proxy, with a firewall of its own or no default route, could connect but neither join nor renew. A rotation locked it out. So did an IPv6 address of the coordinator's at a shop with only IPv4 and no UDP.

**Cause.** `applicant.apply` looked for another transport only if the last address had timed out. EPERM and ENETUNREACH come at once.

**Fix.** After any failure an echo decides, as it does for a branch's dials.

**Not chosen.** Applications in envelopes still use only UDP. They guard against a stranger's datagrams, and alternate with plain ones. A first try at sending them over TCP timed out, and was dropped.

**Test.** `TestAnApplicantFallsBackOnTCPHoweverUDPFails`.

**Cost.** An application that a coordinator has refused in the handshake costs two echoes more.
