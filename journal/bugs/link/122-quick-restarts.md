# Bug 122: quick restarts of a branch went beyond the share

**How it showed.** On saturated links, a restart every 8 s took up to 82% of a link, and one every 3 s up to 110% ([journal 211](../../decisions/link/211-the-share-across-restarts.md)).

**Found by** measuring saturated links across restarts.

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

That left five coordinators, and a way down that requests fill, which took up to 76%. Closing the connections of a dead process as soon as the next one connected changed little. A trace of each second showed these causes:

- The file lacked what coordinators send to a process after its death, and what its handshakes draw. It now has each way by itself, and the way down includes both.
- The file only put off the dials. Now the connections' accounts start from it too, since each coordinator knows only its own bytes.
- Each process rounded the file's age, so restarts every 0.6 s aged it by 1 s each. All ledgers now have the wall clock's seconds.
- Each dead connection still got the tenth of the share that messages always have. One whose probes go unanswered now gets only what its account has room for.
- The rest needed no crash, and is [bug 305](305-busy-before-its-part.md).

With requests that fill the way down, two to five coordinators and a restart every 0.6 to 22 s, the most in 2,400 runs was 48.6%. We did not measure more than five coordinators.
Two more cases were found later: [a restart together with the coordinator](306-a-restart-with-the-coordinator.md), and [a roster that says too much](307-a-crash-loop-under-a-wrong-roster.md).

**Test.** `TestRestartsEverySecondKeepToTheShare`, `TestACrashLoopKeepsToTheShare`, and those of `link/share_restarts_test.go`.

**Cost.** A branch that restarts on a full link, or after several other starts, waits up to 20 s before it dials. While its link is busy it rewrites 264 bytes twice a second, without a sync.
At 128 Kb/s with a full way down, a restarted branch has reached two coordinators after up to 16 s, where it took up to 9 s before the way down was counted in full. With five it takes up to 23 s, even under a light load.
With up to three coordinators and a light load it does not wait, unless it died during its handshakes.
A branch that restarts on a full link gets no fresh burst, and one that does so every second may answer nothing. If its link must be tested afresh, that takes 20 s, in which the link counts as 128 Kb/s.
A lost hello costs 1.4 s, where it cost 0.2 s. With 5% loss, the slowest of 500 dials took 10.9 s, where it took 1.9 s. A first beat has up to 42 more numbers.
