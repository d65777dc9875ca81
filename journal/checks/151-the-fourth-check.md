# The fourth check: a new store, link and scheduler

Nearly everything that the [third check](068-checking-the-new-design.md#the-third-check) had passed was rewritten. This one also asks [the new kinds of question](150-checking-the-new-questions.md).
No figure, bound or ranking in any answer was wrong at the snapshots that it named, and no acknowledged batch was lost. Six defects were found and mended, and four are open.

## The runs

Each is `treetop lab check --seed SEED` with these flags, on a machine that was often three times overloaded. *Fast* is `--links 20000kbps/40ms`; the others have the reference links.
*Large* is `--branches 36 --coordinators 3 --hour 12s`. Each ran until it had about the answers shown.

| Build | Seed | Flags | Faults | Answers | Broken |
| --- | --- | --- | --- | --- | --- |
| `9bef76f` | 1501 | fast; without the new questions | 367 | 2,137 | |
| before `d9baad1` | 1502 | fast | 358 | 2,357 | `bounds` 1: defect 1 |
| | 1503 | fast, crowds, 2 coordinators | 528 | 5,806 | |
| | 1504 | fast, rogue, forgetful | 412 | 2,220 | `windows` 97: mistake A |
| `60bc0a1` | 1505 | large | 7,973 | 4,368 | `counted` 2: defect 3. `accepted-loss` 1: defect 4. `three-rounds` 4: mistake D. `available` 1: open |
| | 1506 | fast, rogue, crowds, 12 s hour | 425 | 6,342 | |
| | 1507 | fast, forgetful, 2 coordinators | 688 | 3,800 | |
| that, with `2accdcd` and `56dcbfb` | 1508 | fast, crowds, 2 coordinators | 396 | 8,009 | `stays-bounded` 4: defect 2 |
| | 1509 | fast, forgetful, 12 s hour | 492 | 3,509 | |
| | 1511 | | 1,025 | 1,722 | `windows` 15: mistake B |
| `8fc0a88` | 1512 | fast, crowds, 3 coordinators | 539 | 9,436 | |
| | 1513 | fast, rogue, forgetful, crowds | 372 | 7,317 | |
| | 1514 | crowds, 2 coordinators, 12 s hour | 750 | 3,436 | `available` 1: open |
| before `fdd6e45` | 1515 | large | 572 | 328 | `recovers` 1: mistake C |
| | 1516 | large | 625 | 327 | `missing-listed` 1: defect 5. `available` 1: open |
| `fdd6e45` | 1517 | fast, crowds, 3 coordinators, 12 s hour | 417 | 8,891 | |
| | 1518 | `--links 1000kbps/100ms`, forgetful | 784 | 3,002 | |
| `1d4d8ab` | 1521 | fast, crowds, 3 coordinators, 12 s hour | 460 | 9,600 | |
| | 1522 | fast, rogue, forgetful, crowds | 369 | 7,751 | |
| | 1523 | fast, forgetful, 2 coordinators, 12 s hour | 530 | 2,878 | |
| | 1524 | | 794 | 953 | |
| | 1525 | large | 889 | 435 | `three-rounds` 3: mistake D. `available` 1: open |
| `54fba8d` | 1526 | fast, crowds, 3 coordinators, 12 s hour | 503 | 9,522 | `newest-report` 1: defect 6 |
| | 1527 | fast, rogue, forgetful, crowds | 371 | 7,617 | |
| `4fdf5a1` | 1525 | large | 1,040 | 426 | |
| `76faec6` | 1526 | fast, crowds, 3 coordinators, 12 s hour | 521 | 10,254 | |
| | 1529 | fast, rogue, forgetful, crowds | 339 | 7,472 | |
| | 1530 | fast, forgetful, 2 coordinators | 383 | 2,196 | |
| `3045d1b` | 1531 | fast, crowds, 2 coordinators, 12 s hour | 263 | 4,378 | |
| | 1532 | fast, rogue, forgetful, crowds | 213 | 4,309 | |

`lab sim` at `fdd6e45` (seed 1519, 100 branches, 100 operators and 100 analysts, half of the time with 3% of the branches failing) gave 1,770 answers, and none was wrong.

The 43 planted bugs were run at `fdd6e45` with seed 1520, and 42 were found. The run for the other had not once put `accepted-loss` to the test. It is now three times as long, and with the same seed finds it.

## The defects

Each has a test that failed before.

1. `sources` went by the roster at the end of a question, and not by the one that had chosen its branches.
2. A narrow view's report from before an accepted loss hid a wider and later one, so a missing branch was unbounded.
3. `partly_counted` left a branch out. A replay had reordered its batches, and the new disk's coverage was held against the old one's seqs.
4. After etcd came back from an old disk, a watch heard nothing for up to a minute. One coordinator thus missed a loss that another had accepted.
5. An honest branch was blamed when a window moved on. The plan held it to the exact level of a ceiling, which a difference may leave one too high.
6. A view kept the report of the job that started last, although that job's read had passed the others and had an older snapshot.

## Where the check or the lab was wrong

- **A.** `kept_since` may be later than the retention's start, if a branch's clock is ahead. The judge now allows for that clock, and also checks that every batch since is there.
- **B.** A coordinator that was 0.67 s slow corrected a branch that was 20 minutes fast, and left it up to 0.1 s slow. [That is allowed](../../docs/reference/time.md#what-is-assumed), and the judge now allows it in just that case.
  Keeping the error on one side would have doubled it.
- **C.** The model of a line kept its debt in seconds. A bucket that was emptied at 1 Kb/s dropped every packet for minutes after the rate had returned. The debt is now paid at the present rate.
  Packets that are already queued still keep their times, so `TestPromises` waits for them before it calls its faults mended.
- **D.** Rounds are timed on a link of 100 Mb/s, but Treetop now keeps to the roster's rate, which was as low as 45 Kb/s. The trial now changes the roster too. Both planted hidden rounds are still found.

## Open

- **A question can be refused for two minutes on end,** on the reference links with 36 branches that fail all the time (seeds 1505, 1516 and 1525; not in the second run of 1525). Each 429 is allowed, but asking again earns no better place.
  In one such run a restarted coordinator answered the panels that it had admitted after 29 to 55 s, against a budget of 20.
- **TPUT waits behind everything,** for over two minutes in a crowd (seed 1514).
- **A link's rate may never recover.** With two coordinators on 32 Kb/s, after a throttle, a question with `wait=10m` ends `late`:
  `go test ./internal/lab/sim -run 'TestPromises$' -seed 1116 -fleets 1 -branches 1`. Two of 150 such fleets do so.
- **A new rate in the roster** reaches a link only when its branch next connects.

## Two changes to the tests that were taken back

`4fdf5a1` restarted every branch before its rounds were timed, and let the simulation's lines drain before recovery was timed. A second reader found both less strict:
the first hid a rate that a connection keeps from its faults or from an old roster, and the second gave every branch the time of the slowest line. Both are reverted.

So on reference links the check can again report `three-rounds` for a wait that is really the roster's old rate. And `TestPromises` again fails for seeds 1003, 1009, 1048 and 1066 with `-branches 1`,
where a line still holds packets from its fault, beside 1000 and 1116, which are the system's. The five final runs above had the restart.
The planted bug in accepted losses needs 120 faults to be found, where it had 40.
