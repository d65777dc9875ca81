# 1400: what became of the leads on stalls, crashes and links

| Fault or lead | Outcome |
| --- | --- |
| A disk that hangs while a loss is saved stops every reply. | Fixed: bug 1400. |
| Any producer named `nginx.text` ends a starting branch's wait for the shipper `nginx`. | Fixed earlier, as reading shows: the branch uses `client.ShipperOf`, and hears only a log's batches. |
| A blocked log freezes a coordinator that rejects a reply. | Fixed: bug 1401. |
| A changed or unreadable spill of the undo log ends the branch. | Fixed: bug 1402. |
| A spilled page that the system has evicted is read back under the store's lock. | Fixed for the closing of a snapshot: bug 1803. Open, by reading only, for a long question's own reads: a disk that hangs then would stop the branch's other replies until it is back. No fix was tried. Each locked read would have to be safe to repeat, and the mapping kept alive outside the lock. |
| A fault in Varnish's mapped ring ends its logger. | Not tried. By reading it is like a kill: the logger resumes at its saved place, or reports a gap. |
| A hung `varnishncsa` stops the logger. | Fixed: bug 1403. |
| A panic in a reply's reader, or in a branch's read, ends the node. | Fixed: bug 1404. One that may have changed shared state still does, on purpose. |
| The race detector cannot see the arrays outside the heap. | Fixed: bug 1405. |
| A missing branch has no bounds after the coordinator's disk has failed (bug 224). | Fixed for a damaged file, a full disk and a hung one: bugs 1406 and 1800. Open with no etcd, if the disk refuses even to overwrite a file. |
| The lab's links never reorder, and no rule says that a healthy branch is not left out. | Fixed: bug 1409. On 60 simulated reference links, jitter of up to 250 ms left none out of 2,000 answers. On fast, short links with one branch dead, 100 ms left one out of up to 1% of answers, and 250 ms of up to 10%. That was not traced. |
| Incomplete answers of the whole fleet lacked healthy branches after rushes. | One cause is fixed: bug 1407. Eight simulated fleets of 110, with rushes and no loss, left none out of 2,400 answers even before that. With 0.1% of loss, one answer in about 2,000 lacked a branch that lagged by just over one repair. |
| One link of the whole fleet stalled. | Not reproduced. On 1,200 simulated reference links under rushes, with and without loss, none with an open call went 8 s without finishing one. The real cause is unknown. |
| A shaped link of 208 Kb/s down and 128 up carried 54%. | Not reproduced on that link: 1,000 simulated tests, with jitter or a stall on the way, all rated it at 128. Other links were overrated under much jitter, which is fixed: bug 1408. |
| At `--memory 256`, quick readers of large answers get 503 within seconds. | Fixed: bug 1410. |
| A long list is cut though it would end in time. | Fixed: bug 1411. |
| A branch that fails in mid-question is listed as `over_budget`. | Fixed: bug 1412. |
| A census that is sized in an outage is put off for twelve hours. | Fixed: bug 1413. |
| A large branch's honest list can count as too long. | Fixed earlier: bug 1023. |
| A large answer gets 503 among many new askers who do not read (bug 51). | Fixed, by sending such answers from the disk. To share the minute out among the askers had failed 54 of 55 honest readers. |
| A question of a long rush is refused for minutes (bug 540). | Open. Its test's longest refusal is 240 s. To admit every claim after 110 s ended that, but 14 of the 40 answers were then incomplete. To share equal cold questions passed the test, but not with distinct ones. |
| A link's first test drops others' packets (bug 124). | Open. A test at 97% of the roster's rate still failed the marked test, as replies of 2 s took over 5, and broke 15 others. |
| A starved coordinator misses its deadline (bug 222). | Open. Refusing by the pace of the last wording helped only after a first answer. Its test needs 160 s of one core for the wording, and ends after 160.7, so no order helps. Only dropping finished answers would. |
| A missing branch has no bounds in its newest windows, after late requests or a wrong clock. | Fixed: bug 1502. |
| Joins and renewals are not paid from the share. | Fixed: bug 1802. |
| `--plan tput` is not paid from the share. | Open: bug 1804. Its fix left healthy branches out, and was undone. |
| A familiar question on a sliding window, and one by rise, were `over_budget` within a second though all branches answered. | Not reproduced. Through the planner we asked 560 random fleets five or six times each, with counts that grew, fell or were replaced, and 500 more eight times by rise. None gave up early where a first-time question was exact. One by rise gave up on a link of 8 Kb/s, with its budget spent. The cause is unknown. |
| As a branch on 32 Kb/s came back from a kill, questions waited 28 s for short replies. | Not reproduced. In 40 simulated restarts of a link that had used up its share, a short reply took at most 1.3 s. In a simulated fleet of six such links, questions around a kill took up to 13 s, and 11 without it. |
| A question of a client that fails over had no answer after 120 s. | No hang was found. In three lab runs with about 1,150 faults, no question with `alpha=0.95` took over 27 s, and none at all over 43. [Check 710](710-the-fifteenth-check.md) got the same from repeated failures at headquarters, with no single attempt over 64 s. |
| A coordinator on two cores never had all of 9,600 stand-ins connected. | Not reproduced at a quarter of the size. That one had got 0.8 of a core. A real one that shared one core with three busy loops got 0.25, connected all of 2,400, and answered exactly 90 s later. The full size was not tried. |
| No wait cures a lack of memory (bug 1504). | Answers now name the right cure: bug 1801. A question that cannot fit still has no exact answer. |
| An earlier report or answer hides a gap that the coordinator knows of. | Fixed: bug 1805. |
