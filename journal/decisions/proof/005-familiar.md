# Familiar questions: differences, and a proof made afresh

## The problem

Nine questions in ten were asked before, and the floor is the slowest round trip, 0.6 s. Both ends must remember a report, either may
forget, and any message may be lost, repeated or late. A slip here gives a wrong answer that calls itself exact.

## What we chose

**A report is named by a digest of its content**, not by a number. With numbers, a repeated request could be served from a newer
snapshot, and one name would mean two reports. With digests that cannot happen, and the coordinator checks the digest of the result too.
It costs 16 bytes a question. It also lets a view of some branches start from the view of all, since any report can be a base.

**The branch makes the whole report and subtracts.** The alternative was a feed of changes from the store. That is less work a question,
but it ties the store to views, and is right only if values never fall. In a profile of the whole machine under a tenfold load, making reports
was 2 to 3% and waking processes far more, so we did not build the feed. That profile was on `mixed`; see below for `disjoint`.

**The coordinator adds up all ceilings for every proof.** Running sums by fingerprint would be 128 MB a view, and would have to be undone as
branches come and go. Summing sorted lists in strips that fit a core's cache leaves no state. It was 9% of the coordinator's time on
`disjoint`, the heaviest shape, where QUIC was about half. The coordinator's own part of a familiar wait is about 20 ms.

**Round 2 always carries the whole roll.** Our first sketch sent a difference there too. Then a branch that forgets between rounds 1 and 2
would need a fourth round. We found that on paper; the property test now forgets at any moment.

**Upkeep is the same question with a wider net.** A thorough question also opens the fingerprints at 65% of the slack, and names what it finds.
Levels are up to 25% apart, so an item below 65% cannot pass the slack in one step. Neglect is safe: thresholds stand still while τ grows,
so a stale view has more slack, and only a longer difference.

**A restarted branch rejoins in round 1**, with the whole roll and a threshold raised to leave 300 ceilings. One branch's threshold is a
2,400th of the allowance, so the slack can afford it. Upkeep usually gets there first, asking that branch alone.

## Measured

See [the results](../../checks/230-results-of-the-first-design.md). A familiar question moves about 100 bytes of messages a branch on one machine, and about 0.9 KB on the wire:
copies, headers and acknowledgements are nearly all of it. So we dropped our plan to pack increments tighter.

On `drifting`, 92% took one round and the rest two, 1.7 s at worst. A flash crowd is in no report until it has happened.

## What failed

- **Gathering askers for 80 ms whenever a flight was under way.** By arithmetic that delays about 1.5% of questions at the reference load, which is
  the p99. Now a flight waits only if the last set off within 80 ms (`9524ede`).
- **"The first plan to finish wins."** At start-up the upkeep of an empty fleet overlapped the first real question and won, so asking again took
  three rounds. An outside test found it. The plan from the later snapshots now wins (`2a186c7`).
- **Keeping the α of the first question.** On `disjoint` by requests that was 0.65, so the roll filled up at 1,400 names. A full roll kept the largest
  items, but five fingerprints survived on the sum of two smaller ones, in every question. Of 1,010 questions 5.8% took two rounds, and the p99 was 1.78 s.
  Now upkeep brings α back to 0.5, a survivor is always named, and a name stays while its fingerprint is crowded.
- **Not mended: the tail on `disjoint` on one machine.** With that fixed, every question took one round, but the p99 was 1.85 s, and 1.21 s after the first minute.
  The slow questions come in clusters, and wait for branches on *fast* links with replies of 40 bytes. A whole-fleet report there is thousands of ceilings a branch, and 75
  branches share a core, so three questions at once fill the machine. A feed of changes from the store would cure it, and is the next thing to build.
- **Fast schedules with first-time questions in them.** At 15 times the reference load with two coordinators, first-time questions alone spent the
  128 Kb/s links' whole share, and the familiar median rose to 2.4 s. The coordinator refuses by work under way, not by link credit, so such a load
  makes it slow before it makes it say 429.
