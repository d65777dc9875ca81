# Bug 1810: a slow disk cut off a parked reply

**How it showed.** Twelve askers read a large answer at once. When the coordinator's writes took 3 s, one was hung up on. When they took 100 s, one had no reply after 75 s.

**Found by** a model testing the fix of bug 51, which caused it.

**Cause.** A reply waited for its file for ever, and that time counted as its asker's.

**Fix.** After half a second the write is given up, and the reply is sent from memory. The asker's time starts then.

**Test.** `TestADiskThatHangsCostsNoReply`. It replaces one that let one reply in twenty be lost.

**Cost.** A disk that takes over half a second for a reply parks none. As with a full one, over 30 new askers who do not read can then cost another a 503. The body of a write that hangs stays in memory, uncounted, but no other write follows it.
