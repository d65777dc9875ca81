# 4800. Rounds go ahead of the store's read

**The problem.** Each question read the fleet's store before its first round. So etcd's election, of 1 to 2 s, stopped every question, and they all began together when it ended.
The roofline is the longer of the election and the rounds, plus one write. The wait was their sum.

**The design.** A question still waits 0.1 s for its read, so nothing changes while etcd is well. Then, if a branch that it needs is away, its rounds begin on what the ledger has (`roster.Outset`), and only its answer waits.
When the read has ended, the rounds stand if they would have come out the same after it. Otherwise the question is asked again, once, and counts them in `earlier_rounds`.

## Why the promises hold

**P51, and the roster, closures and settings.** Each change moves the stamp. The rounds stand only if the stamp, the authority and the count of barred machines are the same after the read as before them.
The read began after the question arrived, so it has every change that was confirmed by then. A store that was outdated in between voids the rounds too. Marks that a revoked machine raised are taken back, as before.
An accepted loss also voids the reports that bound a missing branch. The check that follows every answer sees to that, and comes after the read.

**P42.** An earlier exact answer had its marks stored before this question arrived, so the read has them. The question's snapshot was held against an older mark. It must be shown to have whatever the read adds that is older than itself.

The read nearly always adds something, since a standby polls every branch, and often adds batches that are *newer* than the snapshot. So "the snapshot covers the new mark" would repeat most questions, and break P29.
The rule is that the new mark **continues** the old (`Mark.Continues`):

1. Its epochs and generation are the same.
2. Each new tip is of the stretch of every old tip, or follows it. One old tip is that of the connection that the snapshot came on, since its hello raised the mark. A connection does not outlast a restart or a revert.
   So the new tip was seen in that very process, or after it had ended. In the first case the snapshot has each of its batches that is older, and in the second none is older.
3. The new tips hold or follow no point that the old ones lacked. Without this, a lost batch that was replayed between the snapshot and the read would pass for a new one.

Any other stored mark is a break. The rounds are void if a branch that they counted has had one since they began. A break also keeps such rounds from serving a later question by its `max_age`.
They are also void if such a branch has said hello again since its snapshot, since the old tips are then of another connection. The model found that, in its 79,540th history.

Two limits stay. One is known: two machines with one identity at different coordinators. And a tip hands on only three of the stretches that it follows, the longest first.
So the trace of a replay can be dropped if, all within one slow read, a branch that this coordinator wrongly counted has its replay without learning of its loss, is seen, says hello elsewhere, and is seen again.

**P29.** Three rounds are promised only while all branches are reachable, so rounds go ahead only if one that the question needs is away. One that it leaves out as closed does not count, nor does one that is behind.
Any other question waits for its read. A first version tried to foresee every repeat, and failed: [bug 5500](../../bugs/fleet/5500-rounds-were-repeated-with-all-branches-reachable.md).

Nor do rounds go ahead if a change is known to be coming: a branch has shown a later stamp, or another coordinator's beat has a higher number. The change may remove or close the very branch that is away, and leave a question that is promised three rounds.
A beat leaves within 50 ms of a change, and the question has waited 100. What is left is such a removal or closure during the question, or at a coordinator that this one does not hear.

**What the rule costs.** With all branches reachable, an election again delays the rounds: the wait is the sum of the two, not the longer. A fleet with one shop away keeps the gain, for questions that need that shop.

## Options

| Option | Verdict |
| --- | --- |
| Drop the hold, and judge nothing | wrong: the earlier trial's gain, with an old roster |
| Repeat if the read has raised any mark | repeats every question beside a standby |
| Repeat unless the marks' epochs are unchanged | wrong: a slow coordinator may store an ended process's batches after both know the next |
| Poll the branches again after the read | a fourth round trip, and wrong after a replay |
| Continue only a mark with one tip | a coordinator that starts gives every branch a second tip for some seconds, so a rolling upgrade would repeat questions |
| With all branches up, go ahead unless one has just said hello | breaks P29 by a hello at another coordinator, or an administrator's change |
| Refuse with 503, in place of repeating | keeps P29 to the letter, but a refusal is an infinite wait |

## The write that outlasted the election

`BenchmarkElection` has three real members and 3,000 marks. Each figure is the time from the new leader to the stored marks, over 12 elections of 1.2 to 1.3 s on a busy machine.

| The leader is | Held up is | Before, mean and worst, ms | After |
| --- | --- | --- | --- |
| killed | a read | 23, 39 | unchanged |
| paused | a read | 190, 392 | unchanged |
| killed | a write | 387, 588 | 14, 56 |
| paused | a write | 484, 951 | 116, 380 |

A member passes a write to the dead leader and says nothing, so the write waited for the next repeat, every 600 ms. A read, though, ends as soon as there is a leader. A write is now also repeated when a small read has come back. A first version made that read before *each* repeat: with two members, the read then always went to the sound one, and the write to the silent one.
Under load it is nearly always a write that is held up. What is left with a paused leader is that a third of all calls go to it, and wait 100 ms, until gRPC drops it after 15 s.

## Tests

- `TestASnapshotLacksNothingOfAMarkThatIsOnlyContinued` plays 10,000 histories of three coordinators, reverts, restarts and replays.
- `etcd_outset_test.go` holds the store under nine kinds of change, and compares each kind of question with the same one after the read. With a branch away the rounds must go ahead, and with none they must not be repeated.
- `lab check` draws `election`, on three members.

**The stand-ins now name their stretch,** as real branches do. Without that, each coordinator's tips were apart for good, and each call named them. That should make runs with two coordinators a little cheaper. We did not measure it alone, but with it and all else an answer took 114 to 123 ms, against 116 to 126.

**What it gained alone** in a takeover is not known: on full cores the election hides behind the queue, and one run was worse than the baseline ([4801](../scheduling/4801-jobs-wait-for-the-cores-once.md)).
