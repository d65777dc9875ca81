# Bug 333: a branch with many producers on a slow link never finished its hello

**How it showed.** A branch with 1,500 producers, a link of 128 Kb/s and two coordinators was restarted. It never connected again: each hello failed after 30 s, and was begun anew.

**Found by** a test of real processes against promise P60.

**Cause.** The reply to a hello has every producer's progress and claim, some 130 KB here, and each coordinator gets only its part of the link's share. An exchange had 30 s however it was moving.

**Fix.** `awaitReply` counts against those 30 s only what the link lays to the branch: silence, or work on the reply. A reply that trickles ends after 20 minutes.
A routine poll still gets 30 s in all, since questions can starve it while a debt waits. The poll after such a failure has the priority of a question, and the longer limit.

**Test.** `fleet.TestALongReplyIsAwaitedWhileItMoves`, on a virtual clock.

**Cost.** A rogue can hold its own hello or poll open for 20 minutes, not 30 s. It has at most four hellos open, and no answer waits for one. The hello is as long as before, so such a branch still takes a minute or so to connect.
