# What views keep when memory is short

## The problem

A view of 2,400 reports takes about 11 MB, so the default memory holds 200, and 400 operators make that many in seven minutes. After that, panels of k = 100 were
sent whole again at every poll: 2.5 to 5 KB each, in place of 80 bytes. There were three causes.

- **The rule favoured small views.** It evicted the view that was worth least for each byte. But a view of twice the size also spares the links twice as much.
  And a thinned view kept only the links that could not send a report within 0.75 s, although it is the slow links' share that runs out.
- **A familiar question reserved a second copy of its view,** because its plan held the old reports until it ended. Three dashboards at once would reserve about 1.3 GB for a second. After such a moment on real hosts, a fourth had lost all its reports.
- **A connection was still reckoned at 160 KB.** The heap shows about 20. At 10,000 branches that kept over 1 GB unused.

## Options

120 simulated branches, seed 802, with memory scaled down: 15 minutes of 400 operators, and then four dashboards. All five rules are in `305ba25`.

| What goes first | Use of the slowest links, up: operators; dashboards | Panels' p99 after two minutes, s |
| --- | --- | --- |
| least worth for each byte | 11.6%; 16.0% | 2.5 |
| least worth | 11.1%; 20.1% | 3.5 |
| least worth for the part that is left | 10.6%; 16.6% | 3.6 |
| the same, thinning by the share | 10.9%; 17.7% | 2.6 |
| **the faster half of the reports, so that each view keeps a part in proportion to its worth** | **9.9%; 10.0%** | 2.8 |

In so small a fleet even the panels did not fit, so the waits say little. With 480 branches (seeds 805 and 806), the last rule and the true size of a connection took the
slowest links from 7.4 and 6.7% to 5.7 and 5.6%. The panels' p90 fell from 1.34 and 1.08 s to 1.05 and 0.91. Their p99 did not move: it is the poll after a step.

That rule alone made a real fleet's new dashboards worse (`2c135a0`: a median of 1.25 s, from 1.08). Their views had been asked for only once or twice when three polls met, and were flushed.
So now a plan lets go of each old report as its successor arrives, and the only job on a view is not charged for a copy. In the simulation of 480 that cut a panel from 200 to 154 bytes. It has not been measured alone on real hosts.

The part of the limit that may be live fell from 0.7 to 0.625, which leaves the views of 2,400 branches as much as they had, and those of 10,000 a seventh more.

## Not done

Packing idle reports would about halve them, at the price of unpacking 2,400 for each question. After a restart the saved reports are no bases, so each view is sent whole once.
