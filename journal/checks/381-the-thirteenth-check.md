# 381. The thirteenth check

The first check of the one store, the note, the spool and lines that count at their own times. Its author wrote none of that code.
All runs shared 32 cores with other work. The load average was 100 to 380. A seed fixes choices, but not timing.

## What is promised, and what checks it

*Outside* is a black-box checker that is kept apart from the project, and *cases* are its 52 fixed cases. *Lab* is `treetop lab check`.
*Shipping* is [test/shipping](../../test/shipping), which is new. Numbers are those of the list at `bae4d86b`.

| Promise | Checked by |
| --- | --- |
| An acknowledged batch survives, applies once, and is in backups. A 200 means those very contents (P1, P3 to P10, P12). | outside, lab |
| Answers name one snapshot, are true or truly bounded, are fresh, and take three rounds (P14 to P24, P26 to P30). | outside, lab |
| A branch that has lost batches is not counted until replay or acceptance, and nor are the windows of the loss (P36, P39 to P46). | outside, lab, shipping |
| Confirmed rosters and revocations last. A store that has gone back gives 503 until `accept-roster`, which loses nothing that a running coordinator has (P48 to P53). | outside, lab |
| A coordinator that cannot reach or write its store answers `unverified`, with true bounds and no certain row, and otherwise never does (P18, P55). | outside, lab |
| No node dies or hangs, and answers are exact two minutes after the last fault (P54 to P61). | outside, lab, shipping |
| Each line counts once through kills, pauses and renaming, and is replayed to a restored branch (P65, P66). | shipping, cases |
| In an exact answer a line is in its own window, or a minute later at most. After an outage, windows become exact by themselves (P34). | shipping, cases |
| Lost lines are a gap: for good in their windows, and otherwise until accepted. | shipping, cases |
| A shipper that is a minute behind shows as `not_fed` (P68). | shipping |
| Spools count fetched bytes. An odd input is counted or its cause is named. A flipped bit in an outbox hides nothing. Old folders open (P13, P67). | cases |
| Power cuts, damaged folders, a full spool, Varnish's logger, imports, a link's share, memory, clients' failover, an etcd of three, and security (P2, P11, P62, P63, P69 to P73). | not by this check |

## Runs

Each full run is these commands, side by side. S is the first seed.

    check -strict -scenario NAME -coordinators N     # 15 stories, with the fewest that each allows and with 3: 29 runs
    check -seed S+i -duration 5m -coordinators 1|3   # i = 0: defaults; 1: -branches 9 -faults 3 -rest 1s;
        # 2: -links slow -faults 4 -rest 1s -hour 1m; 3: -branches 6; 4: -branches 6 -faults 1.
        # With 3 coordinators, i = 3 has -move old-first and i = 4 -move new-first.
    treetop lab check --seed S+20..23 --answers A [--coordinators 3] [--sequences]
    cases/all BINARY
    go test -tags e2e ./test/shipping -args -seed S+30..31 -faults-for 4m

| Build | S | Check | Passed | Faults | Answers | Findings |
| --- | --- | --- | --- | --- | --- | --- |
| `849f8b16` | 40119000 | scenarios | 27 of 29 | 168 | 363 | a |
| | | random | 7 of 10 | 1,727 | 16,639 | 1, 3 |
| the same, with `6ac6be4f` | seed 2, 3 minutes | shipping | 0 of 1 | 456 | 2,540 | 2, 4 |
| `c06fac12` | 40162900 | cases | 52 of 52 | | | |
| | | lab, A = 1,000 | 1; three were stopped unjudged after 10 minutes | 561 | 1,204 | |
| | | shipping | 0 of 2 | 1,091 | 9,618 | 2, 5, b |
| `84b42514`, all redesigns merged | 40235200 | scenarios | 29 of 29 | 168 | 344 | |
| | | random | 3 of 10 | 1,319 | 10,329 | 3, 7, 8 |
| | | lab, A = 400 | 2 of 4 | 1,739 | 4,476 | 3 or 7 |
| | | cases | 51 of 52 | | | c |
| | | shipping | 0 of 2 | 826 | 2,860 | 5, 6 |
| `1dd19b8d`, with the mends | the same | scenarios | 29 of 29 | 168 | 461 | |
| | | random | 10 of 10 | 1,664 | 23,170 | |
| | | lab, A = 200 | 3 of 4 | 989 | 3,476 | 9 |
| | | cases | 52 of 52 | | | |
| | | shipping | 1 of 2 | 914 | 5,412 | 5 |

The last run took 505 s and 13 cores on average. A was lowered to fit twelve minutes. Its 22 excused cases are changes that were lost with a lone coordinator's disk, and then written off.

## Findings

| | What happened | Cause | Outcome |
| --- | --- | --- | --- |
| 1 | A window counted replayed batches, unmarked. A loss was accepted in mid-replay, and the folder then went back again. | Only the folder knew which numbers were written off. | The note has them. |
| 2 | A missing branch had lower bounds of 17,700 for a true 7,200, with no `gap`. | Its kept report held late lines. | Such a report is not used. |
| 3 | With three coordinators and a healthy etcd, up to 9% of answers were unverified. | A question went ahead of a slow read, and gave up if that brought news. | It waits in the queue. |
| 4 | After a rotation under a paused shipper, exact answers skipped lines of the old file for a second. | The old file was passed over until the next pass. | Each reading starts at the oldest file. |
| 5 | A branch that was restored beside its note, and had replayed everything, stayed behind. | The backup, or the note itself, dated from an unfinished repair of a lost machine. | Mended for the backup, and for a note that began with `--no-new-producers`. One that knows only a mark ends no restore, on purpose. |
| 6 | After a restore, exact answers were up to three minutes old with no `not_fed`. | Each restore gave a lagging shipper a fresh minute. | A feed is not fed until it first catches up. |
| 7 | A lone coordinator woke from a pause, or stalled, and gave unverified answers. | Its own stall was blamed on its store. | That time is not counted. |
| 8 | A store was lost and accepted twice. 80 s later a branch's old disk stopped the fleet until a third `accept-roster`. | The second loss took the first write-off with it. | Kept, and in the runbook. The checker still calls it a breach. |
| 9 | A client with all three coordinators got no answer in two minutes (lab, seed 40235222, exchange 444). | The rule. Branches were away, so the question had to sit out its `wait=45s` at one coordinator, and faults kept ending that. | The rule was replaced: see d. |

In the last run, finding 5 again followed restores without the note. The record of seed 40235231 shows two causes, at a branch that was restored ten times and was never seen whole in between, with its shippers away for up to 90 s.

- Its note began beside a restore with `--no-new-producers`, and did not keep that word, so the next restore waited for `~administrator`. That was a fault, and is mended: `TestANoteThatBeganBesideAConfirmedRestoreExplainsTheNext`.
- At the tenth restore its mark ran out of room for tips, and it owed `~untraced`. That is **open**: it fails closed, but needs `accept-loss`, and the test does not excuse it.

With the mend that seed was run once, and passed. A seed does not fix timing, so that says nothing of the second cause.

Faults of the checks themselves:

- **a.** `edit-after-etcd-wiped` waited 90 s for a coordinator that was rightly outdated, before it ran `accept-roster`.
- **b.** Shipping's judge wanted lines from before a window to have been placed by its end. It now demands only the window's own.
- **c.** `standing-bom-a` got an exact, empty answer. The case sends a batch and at once reads a standing answer, which may be older. That is inferred: the case keeps no record.
- **d.** The lab gave every question 120 s, however often its wait had to begin anew. In finding 9 the store was outdated for seconds 0 to 28, 48 to 60 and 102 to 111 of the question,
  and coordinators were stopped at 29, 47, 62, 82, 101 and 118. The question was still under way at the end. The record lacks single attempts, so the client's path is inferred.
  Now the part of a wait that had passed when a connection broke is not counted. The answer is still demanded, and nothing changes for a question without a wait, or to one coordinator.
  The seed was not run again, since it does not fix the timing.

## How the outside checker was changed

- An answer may be `unverified` only while etcd is down, paused or cut off, or a lone coordinator's writes fail, and for 10 s after. With etcd a pause of the coordinator counts too, for 2 s after.
  So does an `accept-roster` during the question. The answer needs a time, a reason and no certain row, and every other rule holds for it.
- A 503 that says `outdated` is allowed, to a question or to `accept-loss`, from a real loss of the store until it is accepted. After that it is allowed only for a minute after the return of a node that was away.
- `accept-roster` is run after 8 s with etcd too, where it was 75, and both stories of a lost etcd run it. Their edits are made from the last roster that could be read.
- In `move-new-first` the old coordinator must refuse to start, with advice. The checker follows that, and then demands all that it did before.
- A story can be run with more coordinators than it needs.

A second reader found two allowances too wide: a 503 to `accept-loss` while etcd is away, and which faults count as a node's being away. The first was removed and the second narrowed before the last run.

## After the last fixes

One full run of `f0cc6cfa`, with the fresh S = 40608800, by a checker who wrote none of the code. It took 496 s, at a load of up to about 380. 45 of 46 runs passed, and none was repeated.
No run showed a wrong answer or a lost batch. The 21 excused cases are again changes that were lost with the store.

| Check | Passed | Faults | Answers |
| --- | --- | --- | --- |
| scenarios | 29 of 29 | 168 | 428 |
| random | 9 of 10 | 1,471 | 17,711 |
| lab, A = 200 | 4 of 4 | 989 | 4,441 |
| cases | 52 of 52 | | |
| shipping, 8.8 million lines | 2 of 2 | 1,053 | 3,598 |

**Finding 10, open in that build** (seed 40608803, one coordinator, line 2843 of the record). The coordinator was paused for 30 s, 73 ms into a question, and then answered it `unverified` though its disk was sound.
It is finding 7 in a second place: `tire` in `engine/roofs.go` counts a pause against the disk's 20 s. The answer's reason and `since` show that path. Its bounds were true.

**Against today's list.** The first table covers P75 and P76 in words, and P79 only for nginx and Varnish. It has nothing for P77, P78 and P80, and no run has a real Squid.
It leaves out P25, P31 and P32, for which the lab has rules, and P37 and P47, whose faults the lab makes. Nor does it claim P33, P38, P64 or P74.

### Second reading

- **The lab's patience (d)** fits P56 and P58, but is wider than its reason. Any broken connection earns time, and the judge does not ask whether that coordinator had a fault.
  The client's own patience is the cap: against mock servers that hang up after 30 s each time, a question with `wait=45s` failed after 271 s, where it had 120 s.
  But a question that is still open when the faults end is dropped unjudged, as before, so one that would never be answered can now hide for that much longer. Letting open questions finish would close that.
- **The note's tests of another path** match the new rule, and still demand the debt and its replay. They are weaker in one case, which is as in `bae4d86b`: an empty folder under a wrong `--data` is counted if no mark shows the right one.
  It has a twin test and is in `docs/disks.md`. P39 and the known issues did not name it.
- **`6516a547`** shows no way to a wrong exact answer if the word of `--no-new-producers` was true: the note must be the original, list all of the backup's batches, and hand on its waits.
  But a second restore without the flag no longer takes back a false word. In a probe with a forgotten producer, `~administrator` was dropped, and without the new clause it stayed.
  Exact answers could then lack that producer, unless it calls or a mark knows it.
- **`f6078842`** only adds waits and a gap. By reading, it left one hole: `checkCut` runs once, after the renaming. If the command dies in between, and another reload came after the settings were installed,
  `resume` finds the renamed file open and records no gap, so lines can count twice. Its changes to two other tests loosen nothing: one waits for a checkpoint, and the other plants the same defect at both of etcd's calls.
- **`96d641e2`** came after the run, and was only read. It documents the wrong `--data` and how to take back the word, and its change to the rig loosens nothing. `resume` now records that gap if the spool has a line, with no test of its own.
  Like `checkCut`, it still misses a reload that has had no request yet, so requests from then until the move's own reload could count twice.

Finding 10 was mended afterwards: both waits now use `uptime.SleepAwake`, and `TestAPauseOfTheProcessIsNotBlamedOnItsDisk` stops a real process.

## The run of `c85110e1`

S = 40873400. The code's author ran it, with the checker's script. 43 of 46 runs passed, and 52 of 52 cases. No wrong answer or lost batch was seen.

| Runs | Broke | Cause | Outcome |
| --- | --- | --- | --- |
| lab, 40873420 and 40873421 | `unverified` | `accept-roster` came during a question. | The product's fault. Such a question [now gets 503](../decisions/fleet/409-an-overtaken-question.md). |
| outside, 40873403, 3 coordinators | `once` | The judge blamed a skipped number that had got 503. The record showed a later hang-up, and a matching duplicate, under that number. | By that account, the judge's fault. The record is gone, so a made-up one stands for it. |

**The false alarm of `once`.** A producer sends batch 1 under number 3, and gets 503, which leaves the send in doubt. It then sends 1 and 2, hangs up on 3, and is told that 3 is a duplicate.
That is harmless: a 200 means those very contents. But the judge gave a number without a receipt to the *first* send in doubt under it, which was the skip.
A made-up record of that history got "applied this where number 3 was due", and passed once the skip was taken out.

Now a skip is passed over only if the right batch was in doubt later, and the same process then called that batch a duplicate. Ignoring every skip would have been simpler, but would trust a hang-up that nothing confirms.
Six variants still break a rule: a 412 for the repeat, no repeat, no hang-up, both applied, too early a seq, and an answer with the skip's contents.

## The changed checker, rebuilt

The changed copy was lost, and was rebuilt from the list above. In a copy of the outside checker, apply [the patch](381-checker.patch) with `patch -p1`, and add [the script](381-run-all) as `run-all`, which makes the full run.
Its tests hold each allowance to its edges. It differs from the list in these ways:

- `accept-roster` during a question no longer excuses an `unverified` answer.
- The list does not say which nodes were "away". Now only those are that were stopped, paused or cut off during the acceptance itself.
- `once` is mended as above.

The lab's check has lost the two weaknesses of the second reading. A broken connection earns a question time only if the check has killed that coordinator meanwhile.
A question that is open when the faults end runs on beside the recovery, whose two minutes it does not put off, and is judged.
