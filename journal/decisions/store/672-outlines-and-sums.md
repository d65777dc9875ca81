# Outlines in the order of the slots, and sums without a scan

On [the everyday benchmark](../../checks/415-the-everyday-benchmark-old-against-new.md) branches took 20 to 40% more CPU than at `bae4d86b`, and loaded 14 to 36% slower. A first history took 3 to 8 s.

## Where the CPU went

We had expected the tail's bookkeeping. In a profile of one branch, intake was 5%. Outlines, which the release does not make, were 24%: the walk read 5 million rows at random,
a whole baseline for every 32,768 of them, and searched each key file for each directory. Most of the rest is first-time questions, many of which the release refuses.

| Change | Alone |
| --- | --- |
| A walk notes each slot's directory, a million slots at a time, and then scans. A key file remembers its stretches | `ByDirectory`: 933 ms the first time, and then 251 from the disk. The profile had 2.45 s of outlines in 170 s |
| A window that has ended reads only the slots that its increase has, and no file that both baselines share | a history of a fifth of the keys, 12 points of six counters: 1.5 s. A narrow prefix: 0.6 s. [Before](../api/500-traffic-is-a-lookup.md), on other keys, 12 points of four took 3 s |
| Each baseline has its counters' sums | a history of all traffic: under 1 ms, from 4.5 s. It holds with a tail too, since a move changes no row |
| Codes are compared eight at a time, and a scan's list is off the heap | not timed. Those were 6% of the profile, and most of the 9% for the collector |

The sums were first in the manifest, where `TestWholeLives` found them 3 KB over its bound.

## The three builds side by side

Each had two branches, so the one slow link was overloaded, and the machine had a load of 80 to 120. Now is `7d772f21`, without the last row above.

| Seeds 6702, 6703 | `bae4d86b` | `fa30eee2` | now |
| --- | --- | --- | --- |
| loading: seconds | 88, 51 | 91, 51 | 66, 42 |
| loading: seconds of CPU | 66, 62 | 67, 65 | 47, 45 |
| questions answered | 599, 784 | 1,225, 1,082 | 1,206, 1,075 |
| seconds of CPU in 170 s | 15.7, 19.2 | 25.6, 31.5 | 23.3, 32.1 |

**Loading is won back** ([671](671-a-bulk-load.md)). **The CPU under questions is not.** For each answer it is 26% less than the release's on one seed, and 22% more on the other. The run with 80 branches was not repeated.

## Small batches

`Intake` with a million keys, one run each: batches of 5,000 take 994 ns of CPU an update, against 1,315 at the release. Batches of 500 take 2,935, against 3,660.
The birthmarks are still 26% of that, and half of the committer's time. Each cheaper design that we thought of loses something, and none was built:

| | Loses |
| --- | --- |
| renew them a few times a second | a copy from just before a kill goes unnoticed |
| the count in the file's name, which is renamed | `cp` and `tar` of a running branch nearly always meet a file that has gone |
| the time of change, in place of a new file | `chown` looks like a copy |

## First reads still miss 0.2 s

On one thread of the same busy machine, a window takes 118 ms, 5 groups 159, a suffix 221, `exclude` 281, 5,000 groups 324 and `contains` 380.
A byte of shape for each key, as the tail has, would not help: 5,000 groups start 225,000 times in 45 files, which have 78,000 blocks. [A stored number](450-searching-keys-as-they-lie.md#what-was-not-built) still costs 10 MB.
