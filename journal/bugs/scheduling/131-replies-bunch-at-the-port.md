# Bug 131: replies bunched at the port

**How it showed.** With 4,000 branches and a port of 25,000 packets a second, 5,300 packets came in 50 ms, where there is room for 1,250. Those that were dropped had to be sent again.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** The farthest branches are asked first, so their replies came closer together than the calls left.

**Fix.** Each call books its reply's time at the port, in the 10 ms in which that is due. A call whose slot is full waits, and the others of its round pass it.

**Test.** `TestShortRepliesComeNoFasterThanThePortCarries`.

**Cost.** Where replies would have bunched, a round takes up to the port's time longer. In that test the last reply comes after 0.85 to 0.9 s, where the farthest round trip is 0.6 s.
