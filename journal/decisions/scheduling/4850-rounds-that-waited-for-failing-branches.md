# 4850. Rounds that waited for failing branches

**The problem.** In a takeover with 1% of the branches failing, the slowest questions spent 3 to 9 s in rounds that the lab booked to "a missing branch, or pages".
We logged each slow round's open calls with their evidence and their real faults, and when its last healthy branch had replied. **The limit is for a round to end then.** What follows that is its *excess*.

## What the traces showed

1. **Most of that time was booked wrongly.** If a round's last branch was given up, even at no cost, the whole round was put down to it. In a real run that kept time, with 1,200 stand-ins on one core, the mean excess was 0.14 s.
   The slowest questions there queued for 6.5 s, and their replies waited 2.3 s for the core. The lab now books only the time after nine tenths have answered.
2. **[Doubt](760-lag.md) made the long waits.** Once a tenth of the links seemed in trouble, every branch that then failed got 10 s from each question, for 40 s. It ended nearly all the slow rounds of the full-size real run, whose emulator did not keep time. Three things set it off:
   - Full cores. A packet was timed when it was read, so our own queue seemed the link's. Probes went out, and up to 144 of 1,200 healthy links lost half of their rate.
   - A stall of half a second, at the coordinator or on its line, though it harmed no link.
   - Real losses at the port, for which doubt is meant.
3. **A successor took a wait for the share as lag,** since it cannot count its predecessor's replies. One healthy branch was left out of 33 answers. Doubt had hidden this.

## The changes

| | Change |
| --- | --- |
| A | A packet has the kernel's time of arrival. Round trips and the clock in acknowledgements use that. A probe, and a sample of the rate, allow for the wait in the host |
| B | A branch says whenever its share is low, and lag starts again when that ends |
| C | Doubt outlasts the trouble only if a fiftieth of the links have lost packets or rate. It never covers a branch that stays silent afterwards |
| D | An answer that is incomplete anyway stops doubting a branch that has lagged on every call for 5 s |

Each row is one simulation of the rush with those faults, and no answer was wrong. *Lost* counts refusals and answers that lack over 0.1% of the healthy. The p99 is of the rest.

| Case; seed | Build | Lost | Median, s | p99, s | Mean excess, s |
| --- | --- | --- | --- | --- | --- |
| full cores; 346482 | before | 26 | 7.1 | 15.7 | 2.51 |
| | A | 1 | 3.1 | 13.8 | 0.16 |
| | A, half of B | 6 | 3.1 | 14.3 | 0.16 |
| | A, B, a first form of C | 0 | 2.9 | 9.5 | 0.15 |
| full cores; 2 | before | 0 | 2.3 | 11.4 | 0.47 |
| | A | 0 | 1.9 | 8.0 | 0.09 |
| full cores; 3 | before | 14 | 2.9 | 10.6 | 0.16 |
| | A | 1 | 3.0 | 12.1 | 0.07 |
| stalls of 0.6 s; 346482 | A, half of B | 0 | 7.0 | 18.8 | 3.62 |
| | and that first form of C | 0 | 1.1 | 3.7 | 0.17 |
| stalls of 1.5 s; 2 | that first form | 0 | 1.1 | 10.1 | 0.68 |
| | C | 0 | 0.9 | 5.6 | 0.11 |
| a port that drops 5%; 4 | before | 1 | 10.4 | 19.7 | 5.66 |
| | A to C | 11 | 10.4 | 19.0 | 4.95 |
| | A to D | 1 | 3.1 | 16.4 | 0.89 |
| | no doubt in incomplete answers | 3 | 2.3 | 14.9 | 0.86 |
| 10% loss on every link; 6 | before, and A to D | 0 | 1.3 | 5.1 | |

    treetop lab sim --branches 1200 --stand-ins 12 --shape mixed,appeal=1.2 --coordinators 2 --settle 12s --memory-mb 7900 \
      --counters 200000 --rate 420 --backdate 3h --prelude 15m --seed 346482 CASE idle,for=30s \
      load,operators=400,analysts=40,faults=0.01,outage=2m,only=kill/pause/cut/cut-up/cut-down/flap/slow/throttle/lossy/congest,cut=r01,return=5s,rushes=24h,rush-at=25s,kill-coordinator=33s,revive-coordinator=20s,for=55s

For full cores, `CASE` is `--cores 1 --costs packet=12us,call=70us,read-part=35us,read-byte=7ns,read-number=7ns`. For stalls it is `--cores 3 --coordinator-port stall=600ms,every=8s,queue=100000`, or 1.5 s in every 12.
The port that drops is `pps=7000,queue=300`, with 600 branches, four cores and no kill. The last row has 300 branches, of which 0.5% are dead and no others fail.

## Real runs show no gain

With 1,200 stand-ins on one core, doubt never arose, so there was nothing to gain. Three runs of seed 346482 refused 7 before, 33 with most of A, and 54 with A to C and others' changes. The mean excess was 0.14, 0.14 and 0.12 s.
An answer took 57, 66 and 81 ms of the core as the machine grew busier. A run with none of these changes refused 55 in between, so we take that for noise, but these runs cannot show it.

One later build, which also [orders the burst](4801-jobs-wait-for-the-cores-once.md), ran with and without these changes. Each row is one run on 1,200 stand-ins that kept time. The full size was not timed.

| Case | These changes | Refused | Median, s | p99, s | Over 2.5 s | Core time an answer, ms |
| --- | --- | --- | --- | --- | --- | --- |
| the takeover, on one core | without | 0 | 6.3 | 19.2 | 327 | 85 |
| | with | **4** | 4.6 | 20.2 | 297 | 76 |
| 1% away, on two | without | 0 | 0.96 | 2.68 | 11 | 139 |
| | with | 0 | 1.02 | 2.54 | 10 | 141 |

Simulated with 2,400 branches and four cores, that build has a p99 of 2.40 and 2.44 s through the kill on seeds 346482 and 2, where the first had 2.52 and 2.47.
On full cores it lost none on seed 2, and two on seed 3: a refusal, and an answer on a few regions that lacked a healthy branch which had lagged through a repair.

## Wrong guesses, and what lost

- *A successor lacks the history of who lags.* Its watches had already made most of the failing branches suspect.
- *Missing branches cause more rounds.* Third rounds were no commoner than without faults.
- *Brief trouble is harmless, and long trouble is not.* That first form of C, with a limit of 1.5 s, failed on longer stalls.
- Taking a packet's whole wait in the host off a sample of the rate hid a real fall to a sixteenth in 3 cases of 20. Only the rise in that wait is taken off.
- Without any doubt in incomplete answers, rounds left out healthy branches 12 times beside the port that drops. With D they left out none.

## What is left

- **The cores.** With the excess at 0.15 s, the takeover's waits are the queue and the reading of replies.
- While the port drops packets, no link is called slowed. In a fleet too small to spare a branch, a throttled one then held rounds for up to 20 s.
- A question on a region that can still be exact waits up to 5 s for a throttled or lossy link, as it is meant to.
- A branch still times packets when it reads them.
