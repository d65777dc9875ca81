# A review of the work on time, counting and the border

Someone who had written none of [14](../decisions/time/014-time.md) to [17](017-breaking-the-store.md), [33](../decisions/fleet/033-one-border.md) and [53](../decisions/shipper/053-knowing-a-file.md) read the code for
wrong answers, and held each changed test against the one that it replaced. Each defect below had a failing test before its fix.

## A correction put a right timeline wrong

[Entry 16](016-whole-lives.md) left two breaks of `windows` unexplained: one batch on the wrong side of one edge, long after any fault. It blamed an offset in
whole milliseconds. We put that back and ran the same seed through 200 faults, and nothing broke. But `treetop lab check --forgetful --seed 450910060 --faults 260 --answers 1500`
broke in just that way on the mended code: a batch that was acknowledged 3.3 ms before an hour was counted in it.

That branch had been restarted eight seconds before with a wall clock 20 s slow. Its timeline was right, since uptime outlives a restart. But a wrong
wall clock draws a correction, which named the middle of the round trip, and the timeline followed it. A wrong clock outlasts the fault that
sets it, so this fits the two older breaks as well; their record is gone, and we cannot prove it.

| A correction names | Error | |
| --- | --- | --- |
| the middle of the round trip | half the difference between the two ways, in either direction | It spoils a better timeline. |
| the middle, and the check allows for it | the same | It weakens the check for a defect that can be removed. |
| **the possible time nearest to the branch's own, and nothing if its timeline is possible** | up to one way, and only in the direction in which the branch was already wrong | Chosen. No exchange can make a timeline worse. |

Afterwards that seed, entry 16's, and `--only wrong-clock,wipe,slow --faults 200` kept every promise, in 175,801 tests of `windows`. The break needs a batch within
milliseconds of an edge, so the record's arithmetic and `TestACorrectionMovesABranchsTimeNoFurtherThanItMust` are the better evidence.

## A backup vouched for what it lacked

`treetop lab check --rogue --seed 531286385` gave an empty window that should have had 163 batches. A disk was wiped, and backed up 70 ms later, before any producer's gap had
told it of the loss. That backup was restored. Since [15](../decisions/time/015-retention.md) no loss reached back before a backup, so the hours before the wipe were served as empty.

The branch cannot tell a producer that is newer than the backup from one that the backup had lost. Assuming the worst refuses every earlier window after most restores, which
was the defect that 15 mended. So a backup now vouches only for batches that are a day older than its last: the gap in which the lost ones arrived then lies inside the loss.
That is an assumption, and [the limits](../../docs/internals/fleet-state.md#limits) state it. A coordinator's word that the disk covered its mark would be better evidence, but the protocol does not carry it.
Afterwards that seed, `--only wipe,roll-back,restore,kill --faults 200` and `--coordinators 2 --forgetful --faults 150` kept every promise in 4,431 answers, and 100 more simulated years passed.

## Restarts filled the mark

Anonymous batches count under a new name after each start, which took 40 bytes of the mark for good. A shop that is fed by `curl` and switched on daily had a record
of its own in etcd after 51 days, refused new producers after four and a half years, and after nine was blamed for a violation until its disk was wiped. A crash loop does that in hours.

| Option | Why not |
| --- | --- |
| One name for all anonymous batches | New batches would hide lost ones. |
| Keep the last N names | N starts during an outage would hide a rolled-back disk. |
| **Keep eight serials, and raise the serial only after meeting a coordinator** | Chosen. Any one of those meetings shows the loss. |

Dropping old serials after a join is still commutative and associative, so marks merge as before. Names still pile up while no coordinator is met.

## Smaller defects

- **The ledger rested 16 s at 16,384 branches,** where five are promised. The count of marks now earns at most 2.4 s, and their size 2 µs a byte, which is what
  protects etcd. That fleet rests 3.6 s, and its save takes 59 ms (`BenchmarkSaveMarks/etcd/16384`).
- **A step of the clock into an old gap still gave an exact, empty window,** in the form in which it was first reported. There uptime steps back too, and an
  agreement from before the step dated the new boot. The kept test had moved only the wall clock. Both are now kept.
- **A coordinator too old to tell the time sends 0,** which agreed with a machine that had just booted in 1970.
- **A body that was cut short got 400,** on which a shipper now gives a batch up as lost. It gets 408, and is sent again.

## The changed tests

| Change | Verdict |
| --- | --- |
| The judge let any branch with another disk or a wrong clock start before the retention, by any amount and for good | Too loose. A replayed batch is now held to the time of its replay. Only an emptied disk that has also had a wrong clock is exempt. |
| `TestLoadIsZipf` went from 60 branches and 2% to 20 and 3% | Restored. |
| Two planted bugs no longer applied | Planted anew, and both are found. A test in the default run now notices this. |
| `TestAFloodOfHandshakes` has 1,000 packets and not 10,000 | As strict, since it demands the exact number of slots. `-flood 10000` holds 16 MB. |
| `TestClockJumps`, `TestLossUnderRetention`, `TestRetentionKeepsTheSize` | They asserted the old rules. Their scenarios are kept. |
| The shop that is idle at night lives a week past its retention, and not 120 days | Its bound is tighter, and the long form passes. |
| The rogue's cases wait for a violation | As strict. Four of the old forms wait for the bad message to be accepted, which it no longer is. |

Real binaries were also killed, restarted, fed before their first connection, and upgraded from `dc36fe0` with and without a retention. All 166 windows
that were still kept were exact and right. A shipper's ledger from `dc36fe0` went on under four settings of logrotate, and counted each line once.
