# One scheduler

## The problem

The engine had a rule for each trouble that we had met: a grace, a patience, a mark for slow branches, a limit on questions in flight. Each ran in
its own goroutine on the real clock, so none could be tested, and with all of them switched off the tests still passed. Together they failed:
a hung disk cost first-time questions 26 s, a throttled region cost familiar ones 22 s, and past some load everything took 30 s ([the baseline](../../checks/082-the-baseline.md)).

## What we chose

`internal/schedule` is one state machine with no I/O. [scheduling.md](../../../docs/internals/scheduling.md) has its rules. They rest on one fact that the old engine never
used: **the plan knows how large each read is.** From that follow the link time, the port's time and the memory that a round will take, and when each reply is due.
So admission, sharing and deadlines are arithmetic on one estimate, and not timeouts.

The same code runs the real fleet and [a simulated one](../lab/090-simulating-the-fleet.md), in which most of what follows was found. Its figures here are for 2,400 branches of
`mixed` with 30,000 to 50,000 counters, and are the median and worst wait of small familiar questions. Pairs of runs differ in more than the one change, and some in their seed.

### Deadlines

| Option | 1% of branches failing | Four regions failing |
| --- | --- | --- |
| the old rules, on 160 real branches | 1.83, 8.8 s (5% failing) | 22, 35 s (throttled) |
| one due time for the round, that of its slowest read (before b65b937) | 0.84, 3.1 s | 0.78, 2.7 s |
| **a due time for each call, and a cutoff at the 98th percentile of them** | 0.88, 1.3 s | 0.76, 1.1 s |

With one due time, a link that was bad but not yet *collapsed* set everyone's wait, and a throttled branch that kept sending kept a round open for an answer
that a silent one had already made incomplete. Now patience ends for all when it ends for one.

On real hosts the same few flapping and lossy branches then used up their grace in almost every round, and held the median at 0.94 s. They answered soon
enough never to count as late. So a branch gets its grace only once a minute.

Patience was first sized as if each repair were as likely to get through as a first try. With losses in bursts it is not, and 5% of familiar answers lost a healthy branch.

### Admission

| Option | Ten more first-time questions a second, for 30 s |
| --- | --- |
| by link time and memory only (before 23f84b3) | 0.76, 7.7 s, and 13% incomplete |
| also by the port's backlog, but with the old link layer's packets, which were twice what we booked | 1.68, 8.1 s, and 39% incomplete |
| **the same, with [fewer packets](../link/025-fewer-packets.md) and each call's slack** | 0.74, 0.98 s, all exact; 40% of the excess refused in 0.85 s |

The port, not the links, is what overload fills first: a first-time question on a narrow prefix is a few bytes to every branch. A calendar protects
nothing unless its count of packets is true. The middle row is worse than the first because it admitted more.

We first charged a long read to its link in full. One question with 80 KB of ceilings then shut the door on cheap ones for half a minute, although the link
sends the shortest message first and they would not have waited. Long reads now count for a limited part of the link's burst.

### Sharing

4,000 operators ask 22 familiar questions a second. One wave each would be 160,000 packets a second each way. Gathering them for up to 0.4 s, and sending their
reads in one call, took 27,000, with a p99 of 1.01 s over 1,338 questions. The gathering grows with the load, so 40 operators hardly pay for it.

## What failed

- **Looking at every overdue call, under the lock, every 50 ms.** When the coordinator is overloaded all calls are overdue, so the look made the overload worse.
  The simulation cannot show this, since it charges nothing for the coordinator's time.
- **Following a leader, and then being refused.** A question that waited for another to make its view familiar could get its 429 after four seconds. Once it has waited longer than the door allows, it is admitted.
- **Calls that linger kept their whole job alive.** With failing branches the coordinator grew from 1.6 to 3.7 GB on real hosts, and the scheduler's own count did not show it.
- **Calling a link collapsed at a quarter of the roster's rate.** An uplink of just that rate is common, and [nearly nine answers in ten](../../checks/083-old-against-new.md) then lacked healthy branches. The line is now a tenth.
- **Waiting 1.35 s for a doubted branch whenever the answer could be exact.** A branch that only says it is working then cost every question that long. It gets a quarter of a second.

## The coordinator's cores are part of its port

At 10,000 branches on real hosts, a burst of questions stalled the coordinator: familiar questions took up to 25 s, and 21 of 72 questions were refused. The port had room, but a
call costs about 250 µs of those hosts' cores, mostly in QUIC and the kernel. So the engine measures that cost, and books no more calls than the cores can carry out.
With 60% of the cores, familiar questions took 1.56 s at the median and 2.2 s at worst; with 85%, 1.31 and 2.9 s. All were exact and none was refused, but
neither run had as dense a burst as the first, so the stall is not shown to be gone.

The port had also been one figure, in full packets. When a burst of large replies lowered its bytes, small calls were slowed as much. It is now booked by packets and by bytes.

The simulation charges nothing for the coordinator's time, and that is where it is wrong: 4,000 operators have a p99 of 1.01 s there and 2.52 s on real hosts.
Planning and proofs are not yet counted in admission, and overload is where that shows.

## What we left

- Large background reads and a question's reply share an uplink. On 8 Kb/s with two coordinators the first once starved the second.
- Pins are released by the next call to a branch, so an idle coordinator holds its last ones until the next watch.
