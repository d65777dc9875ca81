# 3080: a mirrored standby

**The problem.** Killing the busy coordinator in a rush refused 6% of the questions, and the rest took 17 s. The standby knew half of the views, by hints, and had to fetch their reports over the slow links.
For 10 s it also had only half of each link's share, since the dead one still counted as asking.

**The choice** is [in the manual](../../../docs/internals/standby.md): one coordinator asks, and the others mirror it and forward to it.

## What each part gains

`lab sim` with 240 stand-ins and the benchmark's rush, seed 770113, 716 questions. The first of two coordinators is killed at 55 s, and is back at 70. The simulation sends the real bytes of the mirror. Each row is one run.

| The standby gets | Refused | p99 of the rest; worst, s | Small familiar: p99, s; bytes |
| --- | --- | --- | --- |
| (no kill) | 0 | 4.8; 12.9 | 1.2; 180 |
| hints, as before | 12 | 10.2; 19.5 | 6.7; 464 |
| the share at once | 0 | 11.2; 19.4 | 11.2; 434 |
| guesses and the share | 0 | 14.6; 22.1 | 5.0; 395 |
| guesses and bases | 0 | 8.9; 17.1 | 2.0; 176 |
| **guesses, bases and the share** | **0** | **6.9; 14.2** | **2.2; 184** |

One full link sets those p99s. With the shorter values that came later the same three cases gave 2.3 s alone, 2.5 s with an idle standby, and 4.4 s with the kill (small familiar: 1.4, 1.5 and 2.4).
Seed 783217 went from 2.0 to 2.9 s with the kill, and 690100 from 2.1 to 2.2. What is left is the questions that were under way: they start again, and their links have already spent the bytes.

**Real processes,** 200 stand-ins, seed 690100, 819 questions, three or four fleets at once on twelve cores. The emulator was 5 to 34 ms late at p99, and the stand-ins took seconds over some replies. No answer was wrong.

| The first coordinator is | Refused | p99 of the rest, s | Before the mend below: refused; p99 |
| --- | --- | --- | --- |
| left alone | 0 | 4.2 | 0; 8.2 |
| killed, and back 15 s later | 0 | 7.2 | 94; 27.5 |
| frozen for 15 s | 0 | 7.7 | 48; 28.4 |
| upgraded, and then the other; two runs | 58; 0 | 20.4; 7.5 | 36; 28.1 |
| the same, but it [passes on the questions under way](3080-hand-over-at-once.patch) | 7 | 8.4 | |

The last column also had 8 models for its stand-ins, where the others had 32. So **the targets are missed:** a takeover adds 3 s, and an upgrade no less.

**The busiest view decides the bad runs.** Over ten of its jobs overlap, and a branch keeps only so many bases. If most branches have lost the one that is named, the second round is planned from a tiny τ, and took 30 to 155 KB of each link.
One cause was that a standby skipped a view while its own slow upkeep was reading it. That is mended, and a branch keeps four older bases in place of one. The upgrade that refused 58 shows that it can still happen.
Next: guard that second round, and send all the names with the first use of a busy view's base. A successor's first round also takes 1.8 s in place of 0.9, probably since it is paced at a standby's part until the branch's report comes.

A coordinator that is cut off from 32 branches passed a question on in 1.4 s. Two runs with 2,400 stand-ins, and one with 1,200, say nothing of waits: the lab was starved in the former, and one link's first test was spoilt in the latter.

On 2,400 stand-ins the mirror took 5.6% of the active one's processor time, or 5 ms a job, and 0.06 of a core at the standby. Over half of the former is TLS and the kernel.

## Decisions

- **No election.** Whichever is asked while it hears no active one becomes active. Choosing by ID at the start would put the active one away from the clients half of the time, for no gain.
- **The share needs no new frame.** The plan was for the successor to name the process that it follows. It is enough that a connection which begins to ask makes the others idle, until each is heard with a question again.
- **Tags are not mirrored.** A branch forgets a view's older bases when a newer one is named. With one tag, two that both ask would destroy each other's bases.
- **Whole reports, and not differences.** Differences would be a tenth of the bytes, but the standby would need every one, in order. Whole views need no state but one number, and one that is missed is replaced by the next.
- **Nothing mirrored is a bound.** A report that bounds a missing branch must be withdrawn when its coordinator learns of a gap or a flaw, and the standby would have to learn all of that in the same order.
  So it keeps its own upkeep for bounds. The cost is that its own catalogue is shallower for its first minutes: after the kill, 2 more of 60 first-time questions began with leaders.
- **Hints stay,** for coordinators that a firewall keeps apart.
- **Bases are saved only at a stop.** Views are saved every two minutes, and a branch forgets a base a few jobs later. To name a forgotten base costs a round, which is worse than to name none.
- **An own port, of any number.** The HTTP port may be on loopback or behind a proxy, and has limits for strangers that a stream of 50 MB/s would have to be exempt from.

## Wrong guesses

- *The next report's digest is enough to catch a wrong base.* No answer was false, but a test that changed one bit at a time found bases that made an honest difference look malformed. The branch was then blamed, and missing.
  A base's whole digest is now worked out on receipt, and the stream has checksums, since the guess and the catalogue have no digest.
- *Counts of branches are enough to decide who answers.* Two coordinators that each reach one of two branches are level, and a question about the standby's branch became incomplete. The standby now reads each incomplete reply.
- *Most links in trouble means that the coordinator is cut off.* Loss on all links looks the same, and the idle standby always looks better, so the two would change places for ever. Silence of all branches for 1.2 s is used instead.
- *The client needs only quicker probes.* It took a stopping coordinator's closed port for a failure, and asked the successor too, which doubled a rush. And after one 429 from the successor it waited for the frozen one.
- *An idle standby's tenth of the share is what it costs.* A twenty-fifth gave 3.0 s in place of 2.5 without a kill, and 4.8 in place of 4.4 with one.
- *Twelve cores can run the full benchmark.* Two coordinators of four cores leave the lab four, and its emulator was then over a second late.
