# 300: The fleet's state has one store

**The problem.** At `bae4d86b` each coordinator merged its folder with etcd both ways, held a seat, and let a majority of branches vouch for it while etcd was away.
Twelve open bugs could give a wrong exact answer (196, 197, 512, 334, 418, 392, 100, 546, 297, 504, 407, 375). Ten of thirteen runs with random faults got 503s from 103, 104 or 198.

**Options.**

| Design | Result |
| --- | --- |
| Mend each case | Each earlier mend had added a mechanism, and left the next case. |
| Embed etcd or hashicorp/raft | Tried outside the tree. Neither notices a restored disk. Both lost a committed write, 6 times of 6, when one member came back old. Both end the process on a full disk. |
| One store, a read before round 1, and marks committed before the answer | Chosen. It gives up exact answers while etcd is down, and an etcd that heals itself. |

**Choices within it.**

- Every transaction compares one small head by value. etcd's revisions would not do, since a restored etcd uses them again.
- A ledger makes one call to the store at a time. So a read that shows less than an earlier one proves a loss, and no ordering rule is needed. A question may wait for a save that is under way.
- There is no watch. Two small records are read before each question and four times a second. The watch had needed three rules for an etcd that restarts.
- The barrier reads the marks too. Without that, a second coordinator could count a branch without batches that the first had just counted.
- `/readyz` is 200 with `unverified` while etcd is down. A 503 would take every coordinator out of a load balancer at once.

**Wrong guesses.**

- A coordinator that could not read etcd first gave 503 when a branch showed it a later stamp. In a five-minute run with three coordinators and 30 edits, that failed 46 questions. It now answers as unverified, and only a fresh read can make it outdated.
- The simulation (`lab/sim/headquarters_test.go`) found, on its first seed, a question that began on an etcd that had gone back, outlived the recovery, and left as exact. Such a question is now unverified.
- A question that went ahead of its read was first unverified whenever a mark then had two tips. With three coordinators that is usual, and at a load of 150 it spoiled 22 answers of 3,700. A finer rule for tips still left every such question unverified after an edit (`34a49ddc`). Now [no question goes ahead](../../checks/383-breaking-headquarters.md).
- A question that had waited 0.8 s for etcd used to skip admission, so that it would get no late 429. After a pause of 1 s in a rush, 31 got one after 49 s. Now every question is admitted or refused at once.

**What is left.** A store that goes back while nobody who reaches it has a later stamp. `TestALostChangeThatNobodyShowsLooksLikeNoChange` is its twin test.
