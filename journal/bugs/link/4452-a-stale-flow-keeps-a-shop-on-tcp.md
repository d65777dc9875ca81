# Bug 4452: a router's stale flow kept a shop on TCP

**How it showed.** A router got a new address, and kept the old one for the branch's flow. The branch was still on TCP after 280 s. It is now on UDP after 40 s.

**Found by** a model testing links on the kernel's own networking.

**Cause.** All echoes left from the dead flow's port, and so kept the router's entry alive. Only a failed dial with no connection took a new port.

**Fix.** On TCP, each search that finds no UDP moves the socket to a new port (`udp.Movable`). A separate socket for echoes would prove a port that the dial does not use.

**Test.** `link.TestABranchReturnsToUDPThoughItsOldPortLeadsNowhere`.

**Cost, and what is left.** A shop on TCP opens one UDP socket a minute for each coordinator.
