# Bug 122: quick restarts of a branch went beyond the share (partly open)

**How it showed.** On saturated links, a restart every 8 s took up to 82% of a link, and one every 3 s up to 110% ([journal 211](211-the-share-across-restarts.md)).

**Cause.** A new process inherited at most 40% of an allowance, whatever had been carried. Nobody counted what was on its way at a crash, and a process that died during its first test made another at once.

**Fix.** A coordinator remembers each of the last 20 seconds, and the branch inherits all of it. A connection that begins within 20 s of the one before is also charged a round trip of the link, has no burst until the branch has reported, and puts its test off.
Beside handshakes, restarts every 0.3 to 3 s now take at most 47% of a link with up to four coordinators, where they took up to 120%. A hello is no longer repeated within a second.

That left the handshakes, since a new process must dial before it can be told anything. So a branch notes its link's traffic in a small file, and the next process waits until its handshakes fit.
These are the most that we measured of 128 Kb/s with its way up full, without the file and with it:

| A restart every | 0.3 s | 1 s | 3 s | 5 s | 8 s | 21 s |
| --- | --- | --- | --- | --- | --- | --- |
| One coordinator | 100%, 46% | 86%, 46% | 46%, 46% | 46%, 46% | 46%, 46% | 47%, 46% |
| Two | 100%, 46% | 100%, 46% | 76%, 46% | 49%, 46% | 49%, 46% | 49%, 46% |
| Three | 100%, 48% | 100%, 45% | 100%, 45% | 67%, 45% | 55%, 45% | 52%, 45% |
| Five | 100%, 50% | 100%, 48% | 100%, 52% | 99%, 51% | 90%, 50% | 67%, 51% |

**Still open.** Five coordinators, by a little, and a way down that requests fill. That took up to 70% with one to three coordinators, and 76% with five, where it took all of the link.
The likely cause is that coordinators go on sending requests and handshakes to a process that has died, and no branch sees those bytes. Closing its connections as soon as the next process connects changed little.

**Test.** `TestRestartsEverySecondKeepToTheShare`, `TestACrashLoopKeepsToTheShare`, and those of `crash_loop_test.go`. One case of `TestTheFirstCrashesKeepToTheShare` is marked.

**Cost.** A branch that restarts on a full link, or after several other starts, waits up to 20 s before it dials. While its link is busy it rewrites 180 bytes twice a second, without a sync.
A branch that restarts on a full link gets no fresh burst, and one that does so every second may answer nothing. If its link must be tested afresh, that takes 20 s, in which the link counts as 128 Kb/s.
A lost hello costs 1.4 s, where it cost 0.2 s. With 5% loss, the slowest of 500 dials took 10.9 s, where it took 1.9 s. A first beat has up to 42 more numbers.
