# Waking less, and booking the port for 16,000 branches

## The problem

Two targets were missed on real hosts. With 2,400 branches and 40 operators the coordinator took 0.59 cores, against 0.4. With 16,000 branches a familiar question
took 0.97 s at the median, 1.5 to 2.9 s during an incident, and 3 of 80 answers were incomplete.

The first was mostly the run: a minute with an incident in it, on slow hosts. Four minutes of the same code on other hosts took 0.26 cores. The second was mostly the port,
and not the processor. **Nothing below has been measured on real hosts.**

## Processor time

In the profile of the 0.59 cores no part had over a sixth. The runtime's scheduler had 14%, and collecting garbage 12%. Most of the rest waits for memory, since a branch's state is cold at every visit.

| Waste | Change |
| --- | --- |
| Four readers each woke 250 times a second, and each poll of a socket told the runtime of a system call | One reader takes all sockets. When it has read 256 packets without a pause, four divide them for 250 ms. |
| The writer was woken for nearly every call | It wakes for less than a batch at most once a millisecond. |
| Each batch of replies woke the scheduler's goroutine | The goroutine that has read them advances the scheduler. |
| Each branch's poll timer went off alone, and again after the poll | They fall on instants 100 ms apart, as heartbeats do. |
| Garbage was collected at half of the live heap, about every 4 s | At 512 MiB if that is more, and at most twice the live heap. A heap of over 1 GiB is collected as before. |
| A connection's open calls were a map, walked for every packet | A slice. |
| Every comparison of two marks first looked for anonymous producers | Only if one is behind. |
| Twenty times a second every open call was visited under the scheduler's lock | The due times are in the map. |

`go test ./internal/coordinator -v -run TestALargeFleet -skip /Restarts -fleet 2400`. Its branches have 150 keys, so it shows the cost of calls and not of plans.
The two runs at 2,400 were side by side, and those at 10,000 in turn, on a shared machine. We did not measure each change apart: the first four took idling from 0.24 to 0.18 cores in an earlier pair.

| | 2,400, before | 2,400, now | 10,000, before | 10,000, now |
| --- | --- | --- | --- | --- |
| Cores when idle | 0.18 | 0.12 | 0.66 | 0.50 |
| Cores with a familiar question a second | 0.39 | 0.29 | 1.36 | 1.10 |
| Threads put to sleep each second, when idle | 2,800 | 1,300 | 4,100 | 4,200 |
| Median and worst of 20 waits, s | 0.65, 0.70 | 0.66, 0.74 | 0.90, 1.28 | 0.76, 0.96 |
| Most memory, MB | 255 | 395 | 756 | 1,100 |

## Before and after a round

- **Narrowing a guess** for a smaller k looked up each name in each report by a binary search. Most reports share their names, so those are now compared once. With 16,000 made-up reports of 1,700 names it went from 2.4 s to 0.2 s.
- **The sum of the names** is shared among workers: from 41 ms to 8 on the same reports, with eight cores.
- **The next guess** follows the answer, if the question was familiar and took one round. That usually saves under 10 ms, and 135 when thresholds are split anew ([84](084-the-coordinators-work.md)).
  After a second round the guess has failed, and somebody who asks again at once should have the new one, so then it still comes first.

## The port

A round is two packets each way for each branch. At 16,000 branches and 100,000 packets a second that is 0.32 s of the port. Calls leave over that time and replies come over as long,
a mean round trip of 0.4 s later. So **no order ends a round before 0.72 s, and three rounds a second fill the port.** An incident among 40 operators asks for about that many.

A simulation of 16,000 branches takes three minutes for 80 familiar questions. So we scaled the fleet and its port down by 32, which keeps the port's share of the wait and leaves out the processor's:

    treetop lab sim --branches 500 --counters 1000 --rate 5 --seed 9105 --coordinator-port pps=3800,queue=200 idle,for=120s load,operators=40,speed=2,for=1500s

| 826 familiar and 229 first-time small questions | Familiar p99, s | Incomplete | First-time p99, s | Refused | Packets dropped |
| --- | --- | --- | --- | --- | --- |
| as it was | 1.59 | 4 | 2.15 | 3 | 2,085 |
| an urgent round displaces ordinary calls | 1.49 | 7 | 3.11 | 5 | 1,904 |
| and a message of one packet is booked in one slot | 1.16 | 0 | 3.37 | 7 | 96 |
| – with room checked in a reply's first 32 slots too | 1.08 | 0 | 3.73 | 8 | 78 |
| – the same without displacing | 1.55 | 0 | 2.13 | 6 | 429 |
| – ordinary calls may fill a whole slot, not 75% | 1.20 | 1 | 2.96 | 2 | 578 |
| – **they may fill 90%** | 1.08 | 0 | 3.31 | 2 | 187 |

The rows with a dash are variants of the third, except that the fifth is one of the fourth.

**Displacing.** The port was booked in order of asking, and ordinary calls left a quarter of each slot. So a familiar round behind two first-time rounds took up to four times 0.32 s to leave.
A smaller share for ordinary calls would idle the port when nobody else wants it: at 36%, which a familiar round needs, first-time questions get 1.1 rounds a second. We did not build that.
Instead the calls that have not left are taken out of the calendar, and booked again behind the urgent round. A call with long messages is not worth moving, and keeps the old share.

**Replies were overbooked 3.7 times.** A reply was spread over the slots that its estimated size takes on its link, and only the first was checked for room. Nearer branches are booked later and reply sooner,
so each found its first slot empty. At 2,400 branches a round is too small to show it. Checking more slots gained little beyond booking one packet in one slot, and cost first-time questions more, so we did not keep it.

The final code against the same without these three rules, on two seeds. The second was not used to choose anything.

| | Familiar p99, s | Incomplete | First-time p99, s | Refused | Exact, of all questions |
| --- | --- | --- | --- | --- | --- |
| seed 9105 | 1.64 → 1.13 | 5 → 0 | 2.18 → 3.28 | 6 → 2 | 99.0 → 99.8% |
| seed 7 | 1.49 → 1.13 | 7 → 1 | 2.18 → 2.89 | 6 → 4 | 98.9 → 99.5% |

First-time questions pay for it. At 2,400 branches with 400 operators and an overload, the worst familiar wait fell from 1.25 to 0.83 s, and as many answers were useful.

## Wrong guesses

- That most of the cost was work that need not be done. The only such work that we found is a poll of a branch whose watch is late or under way. We left it: it happens only while nobody asks, and watches that never ran late would cost more when people do.
- That the incomplete answers came from a deadline just short of a repair. A margin of 0.3 s in place of 0.15 changed no figure.
  That does not settle it: the simulation repairs a reply that the port has dropped half a round trip later than the real link does, so it also overstates the incomplete answers above.
- That more writers would help. One passes about 125,000 packets a second, and the hosts' own interface was already dropping packets.

## What is left

- **At the full 16,000 the simulation still misses the target.** With `--costs packet=12us,call=40us` and a port of 130,000 packets a second, the worst familiar wait fell from 2.27 to 1.84 s and refusals from 10 to 5, but 30% of familiar waits are still over 1.2 s.
  A round then takes 2.8 s of a core, half of it in the host's network stack, so three a second fill eight cores as well as the port. Planning and the answer wait their turn, for 0.2 to 0.45 s.
- With two copies each way, one round in 30 needs a repair at that size, and about half of those end after 1.2 s. A third copy would take half as much of the port again.
- A call that waits for its turn at the port is visited once more for each packet, which is up to 7% of the processor's time at 16,000.
- A survey's catalogue still takes 2 to 5 s of a core.

**Tests that are gone.** Commit `ea4b2c00` took out `TestALargeFleet`.
