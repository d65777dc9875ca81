# Bug 505: a filtered question built its matcher once for each row

**How it showed.** Sixteen askers put large questions with `exclude` to a coordinator with `--memory 256`. Its peak was over 500 MiB. No answer was wrong.

**Found by** a tester of the promise about `--memory`, with real processes, in 2 of 2 runs.

**Cause.** The verdict checks each row's key against the filter, and `Selection.MayHave` made a new matcher of tens of KB for each. That garbage outran the collector. The search for newcomers did the same.

**Fix.** Both make one matcher, with `Selection.Sieve`. `MayHave` is gone.
The case then peaked at 293 MiB in one run and 331 in another, of which 30 are the program itself.

**Three more causes, and their fixes.**

- The collector was given all of `--memory`, though it does not count the program. It now gets 32 MiB less, and the budgets of views and jobs are parts of that.
- The limit on handshakes did not depend on `--memory`. They now take at most an eighth of it, and the queue of their packets shrinks with them.
  At most a quarter of the slots go to addresses that may be forged. At 256 of them a forger would have got branches refused, where they should be asked for proof.
- Half of the cores planned at once, each with several MB to work in. Planning now counts on at most eight cores, or one for each 16 MiB that views and jobs may hold.

These are the peaks in MiB with `--memory 256`, 32 cores, and six branches of 120,000 keys with flat counts. The askers put filtered questions with k from 1,000 to 10,000.

| | Before | With the first two fixes | With all three |
| --- | --- | --- | --- |
| 16 askers | 338 | 251, 267 | 253 |
| 16, and a flood of handshakes from 40 addresses | 394 | 261 | 260 |
| 48 askers | 397, 401 | 335, 475 | 327, 357 |

**A plan's own state.** A job was charged only by the size of its replies. Where counts are flat, what its plan makes of them is larger. A profile had 140 MB in use while jobs and views were charged 60. Most of it was peaks.

- A query no longer copies its peaks for each use, and drops them once a round is planned. If they are over 4,096 it drops its sum too, which has them as well.
- It estimates what it keeps: names, a new guess, keys, opened fingerprints and subtotals. That is charged, and shows in `treetop_question_bytes`. Views give way to it. While jobs fill the memory, a new job makes no plan before its deadline, unless that is a quick one.

Charging it like a reply was tried first. No job can give its state back but by ending, so all waited for their deadlines, and 31 of 41 answers were `over_budget`. So it holds up no round.

These runs had the same fleet and 48 askers, on a busy machine. The live heap is meant to stay under 140 MiB.

| | Live heap before | After | Peak before | After | Exact before | After |
| --- | --- | --- | --- | --- | --- | --- |
| From one address | 185, 173 | 94, 96 | 248, 244 | 243, 243 | 110 of 119, 74 of 83 | all 191, all 199 |
| From 48, with `wait=60s` | 218 | 144 | 280 | 244 | 2 of 48 | 17 of 48 |
| From 48, all counts equal | 439 | 381 | 529 | 472 | none | none |

**What then stayed open.** Where all counts are equal, a plan is small until it opens every fingerprint, and by then all the others have been made. Holding back those later plans too was tried. At their deadline all went on together, and the peak was 438 MiB, so it was not kept.
Listing a job's branches as `over_budget` once its plan overflows the memory was tried too (`ca636884`). That passes the open test, but not a real run: with six branches of 120,000 equal counts, 48 questions and `--memory 256`,
the coordinator took 420 MB and not 505, and none of the answers was exact where 4 had been. That is one run each, on a very busy machine. So most of the excess is not charged at all, and the change was not kept.
The subtotals that tie with the k-th, for one, are not charged before their list has ended.

**Test.** `proof.TestAFilterCostsAVerdictNoMemoryForEachRow`, `e2e.TestTheCollectorsLimitLeavesRoomForTheProgram`, `e2e.TestASmallMemoryAllowsFewerHandshakes`,
`link.TestHandshakesKeepToTheirPartOfASmallMemory` and `schedule.TestManyCoresPlanFewJobsAtOnceInASmallMemory`. Those of the state are in `schedule/memory_plans_test.go`.

**Cost.** Views and jobs have 20 MiB less: 76 instead of 96 at the least `--memory`, where a large question is therefore sooner `over_budget`. There, at most four ordinary plans run at once.
Under about 3 GiB of `--memory` there are fewer slots for handshakes, 344 at the least. So a large fleet reconnects more slowly, and fewer sources together can take them all. The default keeps all 4,096.
A query with over 4,096 peaks adds up its reports once more in each round.

**What the tester of the charged state found.** A first-time question with k = 3 then waited out its deadline behind jobs with a long `wait`. Now a question with k up to 150 waits only for others of that size.
At first it did not wait at all, and `TestNewPlansWaitWhileTheStateOfOthersFillsTheMemory` asked for 200 rows in place of 3. A second reader found that less strict, and it now has both. The tester also found [bug 595](595-jobs-waited-for-each-other.md).

The second reader also had 48 askers want 150 rows of equal counts at once, on a very busy machine. The peak was 488 to 953 MiB before the small questions were let through, and 822 to 1,264 since.
With arrivals spread out it was lower than before. So the runs are too few to rank the builds, but the bug is larger than the table shows.

A small first-time question can wait out its deadline behind other small ones with a long `wait`, if those fill the memory: 30 to 60 s in one run with 16 of them.

**To repeat it:** `go test -tags e2e ./test/e2e -v -run EqualCountsKeep -tied-rows 150`. With 48 addresses `fa30eee2` peaked at 656 MiB. After [630](../../decisions/scheduling/630-what-a-reply-costs.md) and cells it was 274 and 423, and 533 for 1,000 rows.
From one address it stayed at 256 in three runs.

## How it was closed

We took a heap profile each second of that test. The excess had three parts, and none was the state that had been charged.

| Part | Seen | Fix |
| --- | --- | --- |
| A search for peaks works in 15 MB where counts are flat. Four plans ran at once, each on up to 16 goroutines | 60 MB live, with one goroutine each | A plan has one goroutine, and the least memory has two plans |
| Subtotals that tie without their keys, as they do once the branch that was to send those is lost | 26 to 46 MB | A list is charged for as many as it opens |
| Jobs that were small when they were made, and all grew later | 194 MB charged, of 76 | One that is yet to grow waits, while a far larger one is at work. At its deadline it is planned, and ends at once if it does not fit |

The last joins the two rules that had each failed alone. Waiting keeps the exact answers, and ending bounds the rush at the deadline: without it `TestPlansThatGrowAtTheirLastTurnKeepToTheMemory` holds 539 MB of 75.

| 48 askers, `--memory 256`, a busy machine | Peak in MiB |
| --- | --- |
| `410c2c12`, 150 rows | 435 |
| one goroutine for each plan | 360, 296 |
| and two plans at once, with the last rule | 248 |
| and ties charged: 150 and 1,000 rows | 246 and 247 |

No run had more than one exact answer, before or after: one such list takes most of a budget of the links.

**Cost.** At the least `--memory`, slow plans take longer to get through: the last of the transcript `planning` ends after 56 s, not 39.
