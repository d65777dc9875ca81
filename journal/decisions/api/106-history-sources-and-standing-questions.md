# History, sources, standing questions and the overview

**The problem.** The console was one ranked list. Operators also want a key over time, where a selection's traffic is, figures in Prometheus, and a first page that
answers unasked. The rule was that none of these gets a protocol of its own. Only the chosen designs were built; the others were weighed on paper.

**A history is one lookup for each period.** They are asked in the same instant, and each keeps the five promises by itself. On 48 real branches of 20,000 keys,
with the reference links and an hour of 12 s, three runs each:

| Points | Wait |
| --- | --- |
| 1 | 0.63 s (one run) |
| 24 | 0.87 to 1.29 s |
| 48 | 1.42 to 1.66 s |

One read with a list of edges would take a single round trip and one snapshot, but it is a new kind of read for the scheduler, the proof and the border to know.
It has not been measured at 2,400 branches, where a history is as many calls as a large dashboard. Naming 24 snapshots of each of those takes about 6 MB, so a reader may leave them out.

**Sources are free.** Every report already has its branch's total, from which `all_traffic` is made. `sources` groups those by a label, so it needs no byte from any branch.
The price is seven digits, which every output admits. A missing branch adds nothing, and is counted as missing in its group.

**Standing questions are asked on a timer, not by the scrape.** Asking on a scrape gives fresher figures, but two Prometheus servers would double the load on 2,400 links,
and a slow question would fail the whole page. The series have a page of their own because keys come and go. The bound on series is checked at the start, from k and `also`, so no scrape is ever cut short.

**The overview's hit ratio is approximate.** It divides the totals of two answers, which have their own snapshots. An exact one needs the totals of the `also` counters in
every report. Until then it is shown with ≈, and as unknown if the two answers differ in their windows or their missing branches, or either counter was only partly counted.

**What the screenshots showed.** A sum that is good to seven digits was printed with eleven. Hatching could not be seen on the tallest column. With `also`, the bar took the
room that the key needed. On a phone, each row is now a block with the key on a line of its own, where the key had had seven characters.

On the same fleet with fixed links, the overview's familiar questions took 0.64 s. With token buckets, and the deadlines and rate estimates of 4c62676, its first askings took over 8 s, and later questions lost healthy branches.
