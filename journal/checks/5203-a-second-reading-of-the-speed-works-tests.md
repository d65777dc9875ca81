# 5203. A second reading of the speed work's tests

A model that wrote none of them read the tests that changed since `935504bb`.

| | Test | As strict? | Why, or what is no longer checked |
| --- | --- | --- | --- |
| 1 | `TestARefusalComesWithinASecondWhileEtcdStalls` | Yes, but **its timing was changed** | The 1 s limit, the 4 s stall and the eight timed questions are the same. It now runs alone and waits until its own backlog is queued, so it no longer times a starved coordinator. That is the test's own noise, not etcd (journal 5451). Stopping the other coordinator closes a false pass. |
| 2 | `etcd_outset_test.go` (bug 5500) | Less in one way, more in another | It no longer requires rounds to run during a slow read of etcd when all branches are up. That is justified: doing so broke promise P29 (three rounds). A new test checks P29 behind eight changes, and covers the deleted test. Rounds that go ahead are now tested only in answers that lack a branch, never in an exact one. |
| 3 | `TestFewerJobsAreUnderWay...`, `TestSomeQuestionsPassARush...` | Less, justified | Idle cores may now have 580 reads open, not 140, as decision 5401 intends. The old limits, 140 and 60, still hold for cores that were or are full. The second test now fills the cores first, and keeps its limit. Both failed when I removed the product's limit. See the first item below. |
| 4 | The schedule's test world marks troubled links as harmed | Yes | Older tests keep their meaning (lost packets) and their checks. No transcript changed. |
| 5 | Two new tests in `blame_test.go`, reworked in 8376404f | Slightly less, justified | "Brief trouble" became "a stall that loses no packets". After brief trouble that does lose packets, a prompt answer is no longer required: the product now waits there on purpose. The 3 s limit is the same. |
| 6 | Bug 4459's test | Stricter | Only its known-bug excuse went. Seed, links and the 4 s limit are the same. I ran it, and it passes. The journal says that four links of the full sweep still fail. |
| 7 | The store's `checkLargest` | **Slightly less, and needlessly** | It now asks the table which batch it ends at, so a stale table that says so would pass. Only windows with an end needed a change. `model_test.go` still checks the last batch for the model tests. |
| 8 | `TestEverythingAtOnce` | Yes | It only adds work, and no new random draw, so seeds pick the same settings. |
| 9 | The store's `mutations.tsv` (planted mistakes) | Yes | 268 rows became 302. Every old row survives by name, and each row's text occurs once in the code. Two rows came and went with their code (1a6dc81e). I did not run the table. |
| 10 | `TestAFileThatIsReadAgainCountsOnceOrIsAGap` | **Less**, mostly justified | It is new since 935504bb, and was loosened for bug 5300. After an upgrade a gap is now always allowed; large requests in order used to have to be exact. Journal 5300 and the changelog's step 7 justify that. A gap is also allowed for shuffled requests with late lines. A run with a gap checks nothing more. With all gaps forbidden, 33 of 64 seeds failed: all 32 upgrades, and seed 37. None needed the excuse for late lines. Seeds fell from 240 to 48 (192 in the larger tier). |
| 11 | `sim/standin.go` | Not kinder | Stand-ins (cheap imitations of branches) name their stretch just when real branches do (`session.go:283,427`). As before, they always claim to have every batch, so they cannot show the cost of a lost one. |
| 12 | `sim/link.go` | Not kinder, with one exception | It tells the link how long a packet lay unread, as the real UDP socket does. The packet still arrives as late. The real figure is capped at 10 s, and the simulated one is not. |
| 13 | `partsOfRound` | Hides no wait | A round's total is the same, and no target reads it. Only the label moves: "a missing branch, or pages" now gets just the time after nine tenths had answered, so old and new breakdowns do not compare. |

Since then `checkLargest` requires the snapshot's last batch again, and the shipper's test has lost its excuse for late lines and has 240 seeds in the larger tier.
Still, no test fails if the head starts or the askers' turns are taken out of `schedule/cores.go`, and the shipper's test does not check that a gap covers the miscounted lines.
