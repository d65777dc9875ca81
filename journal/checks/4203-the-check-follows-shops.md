# The check follows shops and their administrators

`treetop lab check` had found none of the bugs of b2086de3. It never asked for a report, imported, removed a shop, kept clients, measured memory or stopped a node gently. And it held an answer only to the snapshots that it named, so a shop that was left out had nothing to be held to.

## The choice

| Option | Why not, or why |
| --- | --- |
| More faults in the one run | Its batches have no times, its roster is fixed, and it keeps a coordinator too busy to store totals. Every seed would also have changed. |
| A script for each bug | Those exist as tests. They find no other form. |
| **Small fleets, one record and one judge that goes by acknowledgements** | A batch is *due* in an answer if it was acknowledged before the question, and *may* count if it was sent before the reply. Every figure of every format lies between those two sums. |

A stored row can hold only what headquarters has heard of. So there a batch is due once the shop has answered a later question, and 5 s have passed.

## It fails on b2086de3

`treetop lab check --binary OLD --runs KIND --seed SEED`

| Run | Seed | Broken | What it showed |
| --- | --- | --- | --- |
| `months` | 72 | `reports` 478 of 26,848, `left-out` 54 of 144 | Stale `stored` rows after a second import, a backlog, late lines, a replay and a restore. A hidden gap. Two rows for one region. Closed and removed shops with no word. Seeds 1 and 3 also had empty days. |
| `personal` | 71 | `expires` 14, `rights` 3 of 88 | Expired clients in a shop's file and in answers. `of=client#` at the standby. |
| `closures` | 1, 71 | `left-out` 1 of 6 | A closed shop that only the standby heard. |
| `stops` | 1, 71 | `stops-gently` 2 of 12 | A question cut off 10 s after SIGTERM, at each coordinator. |
| `rises` | 1, 71 | `repeated` 27 of 4,560, and 7 of 1,640 | 115,700 requests given for 120,100. |
| `memory` | 1, 72 | `within-memory` | A branch took 731 MiB. Seed 71 passed, while the machine's disk was saturated. |

No run has caught the old coordinator's memory, not even one with `--branches 200`, in which a branch took 1,808 MiB. With 12 branches the old one took 261 to 268 MiB under `--memory 256`, within the sixteenth that is allowed for the program's own pages.

## What it found in the fixes

- A branch still took 604 to 709 MiB after its reads had been limited, since a sum expanded long keys. It now takes 59.
- [Bug 4202](../bugs/fleet/4202-a-day-read-during-an-import-stayed-incomplete.md).
- A shop that is removed before any day of a month was stored has no labels in that month's report. It is added up in a row without a name. That is not mended.

## The check's own mistakes

- It killed a shop 10 ms after that had heard a setting, and before it had saved it.
- It forbade expired clients in the bounds of a missing shop. The reference lets a coordinator keep them for 65 minutes.
- It had no rule for the row without a name.
- It restored without `--no-new-producers`, so the shop rightly stayed behind.
- A busy machine spoils a link's first test. Totals are then stored at one period in 1.25 s, which outlasted the check's patience. Restarting such a shop did not help, even 130 times. The run now goes on, and demands stored days only while all links are fast.
- It killed a restored shop just after the replay, and then sent nothing. The shop waited for its producer to call again, as the check's now does. Why it had not kept what that producer had shown was not traced.
- It gave a shipper a log that was no rotation of the imported one. Once shippers reported the time in between as a gap, that month was rightly incomplete.
- It demanded whole months after a replay. One build gave those, but P36 does not promise them. Such rows are still held to what was acknowledged.
- On a saturated disk an import took over two minutes. The tests now keep these fleets in memory.

The judge of the faults has two new rules. A closed branch is held to what it has acknowledged while it could be heard. And a standing answer's upper series must be `+Inf` where traffic is uncounted, as the product now gives it.

## Cost

The six tests run beside the other fleets. They mostly wait: 15 to 75 s each, and `months` up to 2 minutes on a very busy machine.

## Not drawn

`cmd/treetop/lab_check_test.go` lists the routes, settings and commands, with reasons. Besides, there is no boot with a wrong clock under `personal`, no outbox is searched, and no counter is partly counted in a report.
