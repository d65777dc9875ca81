# 3860: The promises at the last commit, with power cuts, personal data and zones

A model that had written none of the code recorded what clients sent and got back while nodes failed under load. It held the records to the brief's five promises and [the list's](../../docs/reference/promise-list.md) 113, whose words have not changed since `ba697339`.
Seeds were drawn blind, but for 9131 and 451600, which had failed before. No judge was changed. The runs shared 8 cores, and the host's load was 5 to 190.

**No acknowledged count was lost, no figure was wrong, and no question took over three rounds.** One question went unanswered for two minutes (1), and a shop on TCP with 3% loss is often left out (2). Neither is mended.

## Three new scripts

The checks of [3600](3600-the-promises-with-overlapping-rounds.md) have branches too small for shared scans, and cut no power. These use the outside cases' library.

| Script | What it does | Promises |
| --- | --- | --- |
| [`deep`](3860-deep) | Asks dashboards of wide directories in windows, at branches of 315,000 keys or more, and from E on also filters and groups. It freezes the disk beneath a branch's ext4, so that syncs hang while questions go on, and then restarts the branch on what had reached that disk. Clients are counted for 48 s, and asked for with and without the right. | P1 to P3, P15 to P21, P26, P28, P29, P34, P350, P351 |
| [`zones`](3860-zones) | Imports 14 months of logs in four zones' times, while the import and its branch are killed. Python's calendar judges reports, days and statuses, and then reports with a branch dead. | P80, P350, P361, P362 |
| [`shop`](3860-shop) | A real nginx with the module is reloaded. Its shipper, keeper, branch and coordinators are killed or paused, and so is the real Squid that is the branch's only way out. | P65, P77, P297, P309 |

In 23 power cuts, 20 took back a batch that had been sent. None of the 283 snapshots that were taken while a sync hung named such a batch. No file of a branch or coordinator had a client's address 2 s after the setting went.
`deep` failed a build with no sync and a shared scan at a wrong position, by P2, P3 and P26. Coverage showed that it reaches the shared scans, and that tiers lower its bounds.

## Runs

A is `8577f7e8`, `028d0775`, `03e91d6d` and `bbc3a57b`, merged. B is `cc439303`. C is B, `d7c4292d` and `6c6d4d18`. E is `9a4ca0c5`. **The last is `43d11ffa`.**
"All" is `--spaces --no-udp 0.25 --proxy --closures`, with `--sequences` at one coordinator. Each storm upgrades from `e805e1da`, node by node on its stored data, and its answers include refusals.

| Build | Run | Seed | Coordinators | Faults | Answers | Verdict |
| --- | --- | --- | --- | --- | --- | --- |
| **`43d11ffa`** | `lab check`, all | 571409, 337981 | 1, 3 | 479, 487 | 1,046, 363 | pass |
| | The outside checker | 203396, 241731 | 1, 3 | 80, 72 | 1,386, 2,321 | passes (6); **fails** (3) |
| | The storm | 343095, 386824 | 1, 3 | 51, 61 | 1,475, 1,505 | alarms (4) |
| | `deep` | 137241, 114010 | 1, 3 | 10, 14 | 1,354, 278 | pass |
| | `deep`, with small branches that are often away | 264703 | 1 | 27 | 1,258 | passes |
| | `zones`, Kathmandu | 171433 | 3 | 15 | 65 | passes |
| | `shop` | 537330 | 1 | 22 | 252 | passes |
| | `lab sim`, 600 branches, with a kill | 415057 | 2 | 1% | 648 | none wrong; 27% of a link at most |
| | The cases on networks, old data, disks and losses | | | | | 42 of 42 |
| E | `lab check`, all | 587248, 404060 | 1, 3 | 656, 566 | 1,434, 441 | pass |
| | The storm | 462253, 380941 | 1, 3 | 53, 71 | 1,846, 1,690 | alarms (4) |
| | `deep` | 779020, 379849 | 1, 3 | 15, 23 | 520, 1,672 | pass |
| | `zones`, Berlin | 751521 | 1 | 13 | 67 | passes |
| | `shop` | 502442, 338201 | 1, 3 | 24, 26 | 271, 271 | pass |
| | `test/shipping`, four minutes | 636486 | 1 | 563 | 3,301 | passes |
| | The same cases | | | | | 42 of 42 |
| C | `lab check`, all | 411755 | 3 | 1,117 | 632 | **fails** (1) |
| | `lab check --forgetful` | 105217 | 1 | 699 | 2,027 | passes |
| | The outside checker, with no lost disks | 824375 | 3 | 105 | 2,449 | **fails** (3) |
| | `deep`, with small branches | 998780 | 1 | 35 | 1,223 | passes |
| | `zones`, Lord Howe | 220497 | 3 | 13 | 67 | passes |
| | `shop`, and again to time its outages | 956231 | 3 | 49, 49 | 537, 518 | pass |
| | `lab bench`, 600 stand-ins, 5% on TCP, a kill in a rush | 705401 | 3 | 0.5% | 552 | none wrong; 38% of a link at most |
| | `lab sim`, 2,400 branches, with a kill | 977144 | 2 | 1% | 475 | none wrong; 44% of a link at most |
| B | `lab check --loss 0.03 --no-udp 0.4`, with kills | 451600 | 1 | 186 | 839 | passes |
| | `deep`, with four cores a branch | 443468 | 3 | 28 | 2,201 | passes |
| | `shop` | 479967 | 1 | 40 | 412 | passes |
| | `test/shipping`, four minutes | 9131 | 1 | 547 | 4,496 | passes |
| | The same cases, and those of what caches count | | | | | 51 of 51 |
| A | `lab check`, all | 771025 | 1 | 1,142 | 2,073 | passes |
| | The outside checker | 786345 | 3 | 207 | 2,924 | **fails** (3) |
| | The storm | 903786, 504309 | 1, 3 | 65, 80 | 2,262, 1,943 | alarms (4); also (5) |
| | `deep` | 484631 | 1 | 19 | 1,842 | passes |
| | `zones`, Santiago | 239511 | 1 | 11 | 67 | passes |

Four runs were stopped before a verdict: two of A to free the cores (648288, 451600), and two of E once the last commit was known (159496, 715806). Three more failed in their set-up, by mistakes of the scripts or flags.
Neither long run of `test/shipping` ended waiting for a person, as those of [2510](2510-testing-the-last-mends.md) did. Its mend, `a6793b24`, only gives a flag where the manual asks for it.

## Failures

1. **`available` (P56): a client that fails over had no answer in 120 s.** Meanwhile etcd lost its store four times, and each 503 came within 12 s of such a loss, where P53 demands one. One attempt of 33 s died with its coordinator, and the last was 18 s old.
   No attempt outlasted P58. Others' rounds then waited 5 to 8 s each for failing branches, so we infer that this one's did. The judge has no excuse for it, so **such a run can fail again.**
2. **3600's `healthy` comes from TCP under loss.** With 3% loss and 12 branches, `lab bench` (seed 451600) left out no healthy branch in 878 answers on UDP. On TCP 15 of 398 answers lacked one, and 72 of 480 while another branch was dead. One branch was left out of 21 of those.
   Those that we read were called silent. A segment that is lost twice holds up its stream for three round trips and 0.6 s, and then still has to arrive, while a round waits for two and 1.5 s. The lab's TCP is slower to recover than the kernel's. The record of 3600 is gone, so that run itself was not traced.
3. **The outside judge predates forwarding,** as in [3220](3220-the-promises-with-a-standby.md). It objects to a counted branch that is cut off from the coordinator asked. For the last two runs the record also had `Treetop-Answered-By`: every such answer was made by another coordinator, which the branch could reach. Of A's, only the one that the judge prints was read.
4. **The storm's judge predates P84.** Each of its cases of P36 and P86 is a branch whose rises are unknown.
5. **P51, once: the script revoked an earlier machine.** A coordinator that woke from a pause of 27 s listed a replaced machine's serial number, as that one's dead connection was the last to be closed. The reports that went on bounding answers were of the later machine, which nobody had revoked.
6. One excuse, for a roster change that a lone coordinator lost with its store.

A branch uses two cores unless `GOMAXPROCS` is set, so a default one never reads a checkpoint's columns ahead.

## Second readings

| Change | Outcome |
| --- | --- |
| The three variants of [3832](3832-the-outside-cases-of-losses.md) | A build that ignores a spool's unreadable lines fails the two beside the module, so those are as strict as the case. **The one in place of the module is not:** it passes, by another gap. None checks that its edit took place, as the case did. |
| `2737c125`, `5c9f68e0` | Sound. A trade is shared only with those who were waiting when it began, and each still saves the heads before its answer leaves. |
| The shallower search for peaks, in `43d11ffa` | Sound. It only moves the cut, and what lies below the cut is still added to the bound. |

## Not checked

`ship --receive`, beyond [3850](3850-records-over-http-and-four-formats.md). Timed backups, the loss of the data centre, rogue branches, the outboxes' personal data, and the kernel's own TCP under loss. No run counted how many values were rough. Real branches were never more than 12.
