# 740. What a call costs the coordinator

## The problem

In [the run of the whole fleet](../../checks/692-the-whole-fleet.md), calls and their packets took about 100 of the coordinator's 330 s, without reports or the collector.
That was 430,000 calls, and by our reckoning from the answers 2.8 million reads: 35 µs a read. **The aim was 15, and it is missed.** A call is about a fifth cheaper, but the scheduler then makes more of them.

## The roofline

On these virtual machines a load that depends on the last one, in a heap of 1 GB, takes 412 ns, or 197 in huge pages. A whole object of 256 bytes that was asked for ahead takes 57.

With 2,400 stand-ins and a rush, a call had 3.6 reads and about 7.4 packets:

| | Data | Parity, and copies that go down | Bare acknowledgements | Beats and statuses |
| --- | --- | --- | --- | --- |
| down | 1.44 | 0.94 | 0.53 | 0.18 |
| up | 3.27, with copies | 0.35 | 0.29 | 0.36 |

The kernel takes about 4 µs for each, and sealing 0.5. That is 33 µs a call, or 9 a read, before any work of ours. With 20 dependent misses, 5 µs of work for the call and 2 for each read, the floor is 15 µs a read at 3.6 reads a call.
So the aim needs either that floor, or more reads in a call.

## Each change

The first rows code calls of six reads for 2,400 cold connections. They have the coordinator's µs for a read in three alternate runs, and then its objects and bytes of garbage.

| Change | Before | After |
| --- | --- | --- |
| Shorthand makes one pass between the struct and a template's own array, by offsets, and prefetches its slots | 3.7, 3.3, 3.2; 7.7; 1,177 | 2.5, 2.2, 2.1; 6.3; 853 |
| A reply is read into reused structs (`wire.Room`) | 2.5, 2.2, 2.1; 6.3; 853 | 1.9, 1.8, 2.0; 1.8; 148 |
| Templates are allocated eight together. The collector had 230,000 of them among 1.5 million objects | 2.7, 2.8, 2.7 | 3.0, 3.0, 1.8 |
| The link prefetches, a call is one object, and a brief message reads the account once. `TestLoad -kbps 160 -reply 1800 -every 500ms`, µs a call, in one pair of runs with 7.1 and 6.7 packets | 66 | 56 |

An earlier pair with replies of 3,500 bytes showed no gain for the link: 115 µs both times.

Runs differ by more than a prefetch gains. So one run of the 2,400 stand-ins switched all prefetches on and off four times a second, and the profile kept the halves apart:

| Seconds in | Off | On | |
| --- | --- | --- | --- |
| starting calls | 3.37 | 2.54 | kept |
| receiving packets | 5.31 | 4.66 | kept |
| alarms | 1.28 | 1.12 | kept |
| decoding shorthand | 2.26 | 2.02 | kept |
| walking and packing the marks | 0.23 | 0.13 | kept |
| reading a batch of replies, asking three replies ahead | 12.84 | 12.88 | removed (`4b70ace1`) |
| `Replied` | 1.52 | 1.46 | removed |
| `sendCalls` | 0.84 | 0.96 | removed (`a0e2f610`) |

These were not measured alone. Each has what its code had taken of the whole fleet's 330 s:

- The limit on a reply is worked out only for one of over 256 KB (2.1 s).
- A record hears a call's snapshot once, and a recap's edges are read in one pass and shared (1.7 s).
- A branch reaches its mark without its name (1.5 s).

## The whole

Both builds ran side by side, with 1,200 stand-ins and no rush, and so with about one read in a call. They differ only in these changes, up to `a02dceec`. Every answer was right.

| Seed | ms an answer, before; after | µs a call, link included | Most of a slow link's way up over 20 s |
| --- | --- | --- | --- |
| 7402 | 194; 172 | 99; 73 | 26.5%; 25.8% |
| 7403 | 159; 137 | 95; 78 | 25.6%; 26.1% |
| 7404 | 163; 142 | 95; 76 | 27.6%; 27.2% |

The host was busy, and the waits show nothing: the p99 of the answered went from 7.8, 3.0 and 14.8 s to 15.2, 3.6 and 2.4.

With 2,400 stand-ins and a rush, a call of 3.0 reads now takes 90 µs, which is **30 µs a read**. We reckon 65 for a call's first read and 12 for each other, or 15 each for a dashboard of 20.

**Cheaper calls make more calls.** Reads share calls only as far as they wait for the cores. With all of the day's changes, the same 717 questions took 254,000 calls, then 400,000, then 516,000.
The whole real fleet did the same at `169161f5`: 929,000 calls took 93 s, where 430,000 had taken 100. **So a read there is hardly cheaper.**
Between rushes the extra calls spend idle time. What is left to gain is in [when calls leave](../scheduling/640-one-headway.md).

## What lost

- **Holding first-time reads and later rounds too.** It made 370,000 calls of the 516,000, but an answer took 158 ms for 155, and the p99 was 16.4 s for 15.6. The host took 13% of that run and 1% of the other, so it settles nothing.
- **A connection's packets in flight inside its own struct** (`f5b09429`): 61.6 µs for 62.0.
- **Reserving room ahead for long messages** (`4afc477d`). Unfinished replies reached their connection's limit twice as soon.
- **Huge pages,** again: 157 ms an answer for 161 with 800 stand-ins, and 160 MB more.
- **Prefetching a map's entries** (`a02dceec`) read Go's private header.

Not built:

- **Encoding a round's shared fields once.** They are in the cache already. The time goes on each branch's own ask and template.
- **Progress and claims as sorted lists.** They take about 10 µs of a call, and might take 4. That is 2% of the coordinator, for rewriting what notices a lost disk.
- **Fewer packets.** Beats could ride on calls, which would save 0.4 of 7.4. The rest are data, or what [spares a round its repairs](461-what-parity-is-worth.md).
