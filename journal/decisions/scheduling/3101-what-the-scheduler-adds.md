# 3101. What the scheduler adds to a question in a rush

## The problem

The median question took 0.95 s and a familiar panel 1.2, where the floor is 0.6.
We logged each round of real rushes: its time in the queue, when its calls left, and its slowest single call. Single rules were switched off in a model with a sixteenth of the branches and the port, and sixteen times the costs:

    treetop lab sim --branches 150 --stand-ins 12 --shape mixed,appeal=1.2 --counters 300000 --rate 2100 --backdate 3h --prelude 15m --cores 4 \
      --coordinator-port pps=18750,kbps=62500,queue=2000 --costs packet=112us,call=720us,read-part=320us,read-byte=64ns,read-number=64ns,... \
      --loading 60s --seed 770113 load,operators=400,analysts=40,rushes=2m,rush-at=50s,for=110s,stop=72s

Each figure is of one run. The real ones were on a busy machine, and the emulator did not keep time.

## What was changed

- **The stretch.** A wait of 20 ms for a core multiplied each pause at the port by five, bytes included. So it held up most the calls that many reads shared, which is what it is there to bring about. Now it multiplies only the pause of an empty call.
- **The port's wait outlived its cause.** It ran down for as long as it had lasted, as evidence of silence needs. After one stall of 1.6 s, calls were held back for 1.4 s more beside idle cores. The scheduler now gets the present wait.
- **The collector** takes a quarter of Go's processors, which with [the spare ones](750-the-kernel-chooses.md) was 2.5 of four cores. All three stalls of a real run, of 0.14 to 0.74 s, were collections. They now run with one spare processor.
  Taking turns in one run, the longest wait of a reply during a collection averaged 86 ms that way and 200 ms the old way, over six of each. A collection took no longer. One stall of 1.6 s was still seen at 4,800 branches.
- **A question that waited for an earlier job's calls to leave** was looked at again only at the next event, and lost up to 1.1 s. It is now looked at every 50 ms.
- **A small question's plan** waited for those of large ones, which had both of the two cores for plans. It may now take a third.

After the first and the last of those, a familiar question in a real rush spent 0.01 s in the queue and 0.01 in planning at the median. Its round took 2.35 s, of which 2.2 was its slowest single call. So the time is inside the calls. We had guessed that the stretch set the median, and were wrong: it was 1.5 s in real runs with and without the change.

On two full cores, in [761](761-full-cores-and-a-stuck-link.md)'s model, the new stretch does no harm, but a faster port does, since that shortens the headway:

| p99 on seeds 690100, 2 and 3, s | At today's costs | At twice those |
| --- | --- | --- |
| before | 3.1, 6.4, 3.3 | 8.2, 10.6, 10.1 |
| **after** | | **7.2, 11.4, 5.5** |
| after, with half as many packets again | 2.8, 5.6, 2.7 | 8.7, 11.6, 6.3, and one refused |

## What stayed

| Seed 770113 | Median | p99 | Over 2.5 s | Familiar small in a rush: median; p99 | KB up a mean slow link |
| --- | --- | --- | --- | --- | --- |
| **as it is** | 0.90 | 4.5 | 8 | 0.90; 1.8 | 116 |
| jobs start at a backlog of 12 s, not 4 | 0.90 | 4.7 | 11 | 0.90; 1.7 | 117 |
| no question waits for a job that is making its view | 0.90 | 5.4 | 14 | 0.91; 1.6 | 118 |
| near branches are not held for their slack | 0.88 | 3.8 | 10 | 0.88; 1.7 | 117 |
| three times the headway | 0.89 | 3.9 | 13 | 0.89; 1.8 | 106 |
| all slow links are spaced, whatever their credit | 0.93 | 4.0 | 11 | 0.94; 1.7 | 115 |
| no headway and no spacing | 0.78 | 4.6 | 9 | 0.73; 1.7 | 116 |

The p99 is a dozen large first-time questions, and moves by chance as much as by any row. Waiting for a view pays, and the backlog's rule costs nothing. Holding for slack saves 5% of the cores.

**Spacing the calls on a link that is short of credit is a real trade-off.** It is what makes the median 0.9 s, and it saves about 4 KB of headers in a rush. [Without it](3101-no-spacing-on-full-links.patch), on a later build:

| With; without | 770113 | 783217 | 690100 |
| --- | --- | --- | --- |
| familiar small in a rush, median | 0.90; 0.79 | 1.03; 0.85 | 0.76; 0.74 |
| their p99 | 1.7; 3.7 | 2.1; 2.1 | 1.6; 1.6 |
| all questions over 2.5 s | 13; 17 | 11; 13 | 4; 4 |

The target is the tail, so it stays. Try again once the fullest link is well under its share.

**A panel cannot take 0.7 s.** A dashboard's seventeen share one call, whose 3 KB take 0.2 s of the slowest link on top of its 0.6. The model gives 0.9.
