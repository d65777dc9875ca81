# 3711: a successor ran out of share

**The problem.** With a kill in [the benchmark's rush](../../checks/3405-the-rush-on-blind-seeds.md), the p99 was 3.28 to 4.32 s, and one link waited 4 s for its share some 8 s after the takeover.
`lab sim` shows the same. We logged every packet of six links there, with both ends' accounts.

## What filled the links

Without a fault these links end the rush with 80 to 82% of their part spent. With the kill they reach 92 to 98%, where even a familiar question waits for an old window to close.

1. **The questions under way are sent twice.** Three links of 128 to 300 Kb/s carried 12 to 52 KB more than without the kill, mostly for that reason.
2. **The dead coordinator kept a tenth of the share for 20 s,** until its connection ended. On `b1531` it spent 10 KB of that on probes, and on a reply for upkeep that nobody would read. On `b1493` 13 KB lay unused while questions waited.
3. **The successor took the way up for emptier than it was,** since it counts only the replies that it has received. In a test it counted on 84 KB where there were 26.
4. Upkeep goes on at a packet every 3 s for each coordinator, which is 5 to 11 KB of a rush.

## The options

*The tenth:* a connection that has gone unheard for 4 s, while another is heard, keeps a fiftieth. *The room:* the branch's report gives the way up's last 20 s, from which the coordinator counts on.

`lab sim`, 2,400 stand-ins, `--settle 30s`, `stop=74s`. Each cell has the p99 and the worst wait in seconds, and how many waited over 2.5 s. Each is one run, and no answer was wrong.

| Seed; the kill | Before | **The tenth** | The room | Both |
| --- | --- | --- | --- | --- |
| 770113; at 55 s | 4.20; 9.9; 14, and again 4.33; 9.6; 30 | **2.94; 4.7; 6** | 3.35; 5.1; 25 | 3.03; 5.1; 18 |
| 770113; at 57 s | 3.05; 4.6; 9 | **2.75; 4.4; 7** | 3.33; 5.3; 9 | 3.33; 5.3; 9 |
| 783217; at 55 s | 2.64; 3.8; 6 | **2.38; 3.8; 4** | 2.12; 3.7; 3 | 2.12; 3.7; 3 |
| 690100; at 55 s | 2.34; 4.1; 4 | **2.53; 4.5; 7** | 2.33; 4.6; 5 | 2.33; 4.6; 5 |

Without a fault the first row has 2.21; 3.6; 3. No link carried over 46%. Much of each difference is which questions happen to be under way at the kill: only the first row has the stall, and either change removes it.

**We kept the tenth.** We had taken the room for the main cause, but it adds nothing beside the tenth, and would change a lone coordinator's start too. Its code is in `0ae45123`.

## Real rushes show no gain

Seed 770113 with the kill, in turn on a host of its own, where the emulator kept time. None was refused or wrong.

| Build | p99, s | Over 2.5 s | Worst familiar small, s | The fullest link |
| --- | --- | --- | --- | --- |
| `4abdf7a0`, before | 4.23, 3.79, 3.67 | 61, 40, 55 | 4.3, 3.8, 3.7 | **57%**, 42%, 39% |
| with the tenth, 3710 and 3712 | **4.31**, 3.78, **4.66** | 59, 50, 59 | 4.4, 3.8, 4.9 | 41%, 46%, 40% |

**The target of 4 s is still missed, and the median is 0.5 s higher.** None of the six had the stall among its four slowest. Those were under way at the kill or asked just after, and the familiar ones that set the p99 end within 4 s of it, before the new rule acts. So we take the difference for chance, but three runs cannot show that.
They had spent up to 2.1 s by the time that the successor began, and its first round took up to 2.7 s, of which up to 1.3 was a stand-in's work. The simulation has 1.0 to 1.5 s for that round. It is the next thing to trace.

The 57% came in a run whose host lost 42 s to neighbours, and was not traced.

## What is left

- The slowest questions are now those that were under way at the kill, whose [limit](../fleet/3480-the-limit-of-a-takeover.md) is over 2 s even for familiar ones.
- **An upgrade is no better:** a p99 of 4.09 s before, and 4.15 with both changes. On `b2395`, with 128 Kb/s up, the rush and upkeep take 135 KB and the two handshakes 16 KB, and familiar questions wait 3 s for the share.
  The simulation also leaves a stopped coordinator's connection open, with half of the share for 2 s, where a real one closes it. One real run was void, since the machine was too busy.
- Holding back long replies for upkeep during a rush (4) would free about as much as that link lacks. We did not try it, since it would also slow a first catalogue under steady load.
