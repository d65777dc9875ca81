# Beside TCP

## The question

The links carry the shops' tills, and nobody had measured what Treetop and a TCP flow do to each other.

## How we measured

`TestBesideTCP` carries the kernel's own TCP and Treetop's real sockets through a TUN device and the lab's model of a line, in real time. The line has a drop-tail queue of a round trip, or of ten packets, and 0.1% loss.
A till sends 300 bytes each second and awaits their echo. An upload uses CUBIC or BBR, or offers 95% of the link over CUBIC. The branch gets two small calls a second, and all the long replies that it can send. For comparison a second CUBIC upload takes its place.
Each cell is six runs of a minute, on a busy machine.

| Link; the shop's upload | The upload's part: alone; beside Treetop; beside TCP | Treetop's part | The till's p90 and p99, s: alone | beside Treetop | beside TCP | Small calls' p90 | Slowed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 128 Kb/s, 600 ms; none | | 36% | 0.65, 0.66 | 0.71, 0.73 | 1.56, 1.57 | 0.69 s | 0 |
| CUBIC | 97; 72; 58% | 16% | 1.6, 3.4 | **3.1**, 4.0 | 1.6, 3.9 | 3.4 | 42% |
| BBR | 89; 73; 60% | 11% | 1.2, 1.3 | **3.3, 6.7** | 1.6, 4.5 | 6.0 | 53% |
| 95% | 92; 71; 55% | 15% | 0.69, 0.74 | **3.3, 6.3** | 1.6, 3.8 | 3.4 | 52% |
| 1 Mb/s, 300 ms; none | | 41% | 0.34, 0.38 | 0.34, 0.45 | 0.61, 1.5 | 0.34 | 0 |
| CUBIC | 96; 79; 51% | 12% | 0.60, 1.3 | 0.60, 1.3 | 0.64, 1.6 | 0.61 | 5% |
| BBR | 91; 84; 77% | 6% | 0.58, 1.4 | 0.62, 3.0 | 0.67, 3.2 | 0.79 | 35% |
| 95% | 92; 83; 56% | 10% | 0.43, 0.62 | 0.60, 1.4 | 0.61, 1.6 | 0.61 | 8% |
| 512 Kb/s, policed; CUBIC | 96; 65; 50% | 23% | 0.32, 0.37 | 0.32, 0.35 | 0.32, 0.34 | 0.32 | 0 |
| BBR | 96; 67; 90% | 16% | 0.32, 0.35 | 0.32, 0.86 | 0.32, 0.84 | 0.33 | 2% |
| 95% | 92; 46; 54% | 39% | 0.32, 0.36 | 0.32, 0.36 | 0.32, 0.35 | 0.32 | 0 |

## What it shows

- **Behind a queue, an upload keeps more beside Treetop than beside another upload.** Treetop takes its share of what it is seen to get, so it yields twice. Behind a policer it can take more than CUBIC would from BBR, but never half.
- **Small calls fit into a link that is 95% full.** At 128 Kb/s they took 0.99 s at the p90, and so did the till.
- **A full link of 128 Kb/s is bad for both.** With long replies the till loses more packets than beside TCP, and the link is called slowed half of the time, so that questions may leave it out.
- A branch's start, with its test, took the till of an idle link of 1 Mb/s from 0.38 to 0.48 s at the p99 ([bug 124](../../bugs/link/124-the-first-test-drops-packets.md)).

## What did not mend the full slow link

These are in `0a4b6d12`. The cells are for CUBIC, BBR and 95%.

| | The till's p90, s | Small calls' p90 | Slowed, % |
| --- | --- | --- | --- |
| as it is | 3.1, 3.3, 3.3 | 3.4, 6.0, 3.4 | 42, 53, 52 |
| No short tests while a queue stands | 3.6, 3.2, 3.0 | 3.3, 7.8, 4.5 | 45, 58, 51 |
| Half the pace while a queue stands | 3.3, 3.2, 3.8 | 5.4, 7.7, 6.6 | 24, 53, 38 |
| No fall on packets that were mostly spaced out | 3.5, 3.8, 3.4 | 3.4, 5.4, 3.5 | 49, 54, 57 |
| All three | 3.4, 3.6, 3.8 | 3.8, 3.8, 4.9 | 20, 41, 34 |

We blamed our bursts for the till's losses. But beside CUBIC, small calls alone, at 5% of the link, gave the till the same 3.5 s. Our guess now is that a TCP sends only as its packets leave the queue, so it seldom meets a full one, and any packet that comes at its own time does.
Sending long replies by the clock of their acknowledgements might help. It would also hide a link that has slowed, on which the share rests, so we did not build it.
