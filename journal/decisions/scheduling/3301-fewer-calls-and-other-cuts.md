# 3301. Fewer calls, and other cuts that did not halve an answer's cost

## The problem

An answer at 2,400 branches takes 160 ms of the coordinator's cores, and the target is 80. [3100](3100-what-is-under-the-lock.md) found no cause over a tenth, so we looked for work that need not be done at all. The target is not met.

## What the work is for

These counts are of the whole rush in [3101](3101-what-the-scheduler-adds.md)'s model of 150 branches, with seed 770113. A call counts for its first read.

| | Calls | Reads |
| --- | --- | --- |
| familiar questions | 54% | 67% |
| first-time questions | 36% | 25% |
| watches and refreshes | 6% | 6% |
| surveys, outlines and warming | 4% | 2% |

We had guessed that upkeep was a quarter. A call has 1.8 reads and 5.5 packets, and by the protocol's timers beats are about 3% of the packets.
In a real run the first 15 s took 13% of the processor time. Over the whole of it, surveys and catalogues took 4.3%, saving 3.0, handshakes 2.3, and polls and looking at the fleet 1.5.
So without any upkeep an answer would still take about 135 ms. The rest is the questions' own calls.

## What was tried

Each row is one run of that model.

| | Calls | Median; p99, s | Over 2.5 s |
| --- | --- | --- | --- |
| as it is | 55,900 | 0.84; 2.59 | 9 |
| a near branch's familiar read [waits out its slack](3301-hold-for-all-the-slack.patch), and not only a gap since the last call | 52,000 | 0.87; 2.62 | 12 |
| that, and first-time reads wait for half of theirs | 49,200 | 0.87; 2.65 | 14 |
| the first, and watches wait 0.4 s to ride with a question | 50,000 | 0.85; 2.65 | 10 |
| all three | 46,900 | 0.86; 2.67 | 11 |

None was kept.

- **The first** made 4% fewer calls in two real rushes of 1,200 stand-ins, side by side on a very busy host, and both took 84 ms an answer. That build also had [3300](3300-replies-book-their-rate.md), and ended holds on a grid of 8 ms to spare wakings. A link's copies wait for the same slack, so a loss would be paid for twice.
- **The second** spends the waits that set the p99.
- **A watch** passes over up to 32,768 of a branch's items, and a reply is of no use until it is whole. So it would delay the question that it rode with. Nor can a question stand in for it, since only a watch sees keys that no view names.
- **Profile-guided optimisation,** with the profile of the very benchmark: 57 ms an answer with it and without, side by side at 600 stand-ins. The build took 3.5 core-minutes. That agrees with [751](751-what-the-collector-pays-for.md).

Two small sources of garbage went: the engine's queues reuse their arrays, and an answer looks up no mark by its branch's name. By the profile they were about 1% of the bytes, which no run can show.

## What is left

A call's fixed cost is about half of the work, and it is spread over the kernel, the link, shorthand and marks. Half as many calls would need a headway of about 0.3 s, which idle cores do not justify. Busy ones already get it.
Garbage stays near 10 KB a read. A quarter of that is the new report itself, so 3 KB needs rows that are used again, and a count of who still holds each.
