# Bug 1362: dead neighbours held up the UDP writer

**How it showed.** With three small packets for each of 20, 100 and 300 addresses that answer no ARP, another packet waited 1.5 ms, 1.5 ms and 3.1 s.

**Found by** a model testing headquarters, by reading.

**Cause.** Packets that wait for ARP count against the one socket's send buffer, until the kernel gives up.

**Fix.** Packets for an address that has been silent for 5 to 6 s go through the port's second socket. By default Linux takes longer than that to give up on a neighbour, and a live branch beats every 2.6 s.
Once the writer has waited 50 ms for that socket in vain, it drops what does not fit there for 3 s. A larger buffer would overflow the interface's queue.

**Test.** `udp.TestDeadNeighboursHoldUpNoOtherPacket`. Its live peer now speaks first, as a branch does, and each dead one gets 20 packets.

**Cost.** 24 ns for a packet and its reply (`BenchmarkRoll`), and 256 KB. While dead neighbours fill that socket, a live branch that has been silent gets nothing until it is heard.
