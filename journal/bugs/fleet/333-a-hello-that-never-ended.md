# Bug 333: a branch with many producers on a slow link never finished its hello

**How it showed.** A branch with 1,500 producers, a link of 128 Kb/s and two coordinators was restarted. It never connected again: each hello failed after 30 s, and was begun anew.

**Found by** a test of real processes against promise P60.

**Cause.** The reply to a hello has every producer's progress and claim, some 130 KB here, and each coordinator gets only its part of the link's share. An exchange had 30 s however it was moving.

**Fix.** `awaitReply` counts against those 30 s only what the link lays to the branch: silence, or work on the reply. A reply that trickles ends after 20 minutes.
Questions can starve a routine poll, so after 30 s that gives way if a debt or a stamp is waiting. `treetop accept-loss` now waits 10 minutes for a coordinator, not 15 s, since the debt is as long as the hello.

**What failed.** At first a poll that had timed out was sent again at the priority of a question. With three coordinators one then gave no exact answer for 150 s, where it had taken 76 s.

**Test.** `fleet.TestALongReplyIsAwaitedWhileItMoves`, on a virtual clock.

**Cost.** A rogue can hold its own hello or poll open for 20 minutes, not 30 s. It has at most four hellos open, and no answer waits for one. The hello is as long as before, so such a branch still takes a minute or so to connect.
`treetop accept-loss` is slower to pass over a coordinator that hangs.
