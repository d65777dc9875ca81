# Bug 1362: dead neighbours hold up the UDP writer (open)

**How it showed.** With three small packets for each of 20, 100 and 300 addresses that answer no ARP, another packet waited 1.5 ms, 1.5 ms and 3.1 s.

**Found by** a model testing headquarters, by reading.

**Cause.** Packets that wait for ARP count against the one socket's send buffer, until the kernel gives up.

**Why it is open.** That buffer is small on purpose, so that the writer does not overflow the interface's queue. A second socket for silent peers might do. No fix was tried.

**Test.** `udp.TestDeadNeighboursHoldUpNoOtherPacket`, marked as expected to fail.
