# The sixth check

We repeated [the check](../../docs/reference/promises.md) after the last mends, and audited the tests that had changed since `efd74c9`. No answer was wrong. Two runs broke `refuses-soon`, and one planted bug was missed.

## The runs

Each is `treetop lab check --seed SEED`, on cores that no other fleet used. *Fast* is `--links 20000kbps/40ms`. *Large* is `--branches 36 --coordinators 3 --hour 12s`; builds and small tests ran beside those two at the lowest priority.
`173f1c3` differs from `3382503` in [how garbage is collected and buffers are reused](../decisions/scheduling/250-a-poll-and-its-garbage.md). The large runs were not repeated on it.

| Build | Seed | Flags | Cores | Faults | Answers | Broken |
| --- | --- | --- | --- | --- | --- | --- |
| `3382503` | 1516 | large | 4 | 2,238 | 1,127 |  |
| `3382503` | 15203 | large | 4 | 1,781 | 1,232 |  |
| `3382503` | 2256 | `--full --crowds --coordinators 2 --hour 12s` | 2 | 306 | 1,129 |  |
| `3382503` | 2258 | `--rogue --forgetful --answers 600` | 2 | 378 | 838 |  |
| `3382503` | 2257 | fast, `--rogue --crowds --full --hour 12s --faults 100 --answers 3000` | 2 | 210 | 5,179 |  |
| `3382503` | 1622 | fast, `--rogue --faults 100` | 2 | 288 | 1,316 |  |
| `3382503` | 2254 | fast, `--only amnesia --faults 2 --answers 100` | 2 | 12 | 3,470 |  |
| `3382503` | 2351 | `--full --only wipe,roll-back,restore,amnesia,kill,add-counters --faults 40` | 2 | 288 | 1,175 |  |
| `3382503` | 2351 | fast, and else the same | 2 | 158 | 1,149 |  |
| `3382503` | 25101 | `--coordinators 2 --crowds --hour 12s` | 2 | 303 | 1,141 |  |
| `3382503` | 25103 | fast, `--only blind-restore --faults 4 --answers 100` | 2 | 16 | 4,195 |  |
| `3382503` | 25102 | fast, `--rogue --forgetful --crowds --coordinators 3 --hour 12s --faults 100 --answers 3000` | 2 | 221 | 3,688 | `refuses-soon` 43 |
| `3382503` | 25102 | the same, with the cores sampled | 2 | 220 | 3,907 | `refuses-soon` 32 |
| `173f1c3` | 25102 | the same | 4 | 279 | 4,490 |  |
| `173f1c3` | 25104 | fast, `--forgetful --hour 12s --faults 100 --answers 3000` | 2 | 870 | 4,211 |  |
| `173f1c3` | 25105 | `--full --coordinators 2 --hour 12s` | 2 | 712 | 1,247 |  |
| `173f1c3` | 25106 | as 25103 | 4 | 16 | 8,698 |  |
| `173f1c3` | 2256 | as above | 4 | 309 | 1,116 |  |
| `173f1c3` | 2257 | as above | 4 | 279 | 4,636 |  |
| `173f1c3` | 2258 | as above | 4 | 397 | 840 |  |

**`refuses-soon` was broken on two cores.** In the first run of seed 25102, 43 of 566 refusals took up to 1.31 s. All were of one crowd, at a coordinator that had no fault.
To find the cause we ran it again, and sampled the cores. 32 refusals took up to 1.25 s. In those seconds the cores were never idle, and no coordinator got more than a fifth of one.
On four cores, with the later build, the promise was kept. So we put it down to starvation, which the promise excludes, though the first run was not sampled. Nothing was mended.

**`available` was kept narrowly.** With seed 1516, eleven questions took over 60 s with their retries, and the worst took 111 s of the 120 allowed. [The cause](../decisions/scheduling/241-two-minutes-without-an-answer.md) is still there. With seed 15203 the worst took 73 s.

## Planted bugs, mutants and the rest

All 53 planted bugs ran with seed 2251, the first 31 or so on `3382503` and the rest on `173f1c3`. 52 were found.
**"Refuses a question after two seconds" was missed, so that test fails.** In its 5,335 questions on fast links none was refused, and the bug never struck. Its run needs a load that is sure to be refused.
The judge does see the bug: on the reference links, `--seed 2251 --crowds --only cut,slow --faults 6 --answers 300` found it in 85 refusals of 85.

At `173f1c3`, `-mutants 60 -mutant-seed 2512` made 120 mutants, and none of the 7,849 answers after a break was wrong. Of the 120 controls, 21 gave a wrong one.
The [claims on real processes](152-auditing-the-tests.md#earlier-claims-on-real-processes) came out as before. At `3382503`, the simulation's twelve old failures passed.

## The audit

| Change | Verdict |
| --- | --- |
| `TestOneBranchCannotStopItsNeighboursMarks` waits for each hello to be taken | As strict. Its timing changed, but its sizes and assertions did not, and 20 hellos must now arrive. Without the cap on a mark it fails, with 2,085,085 bytes. |
| The check has `blind-restore`, and its administrator follows `unvouched` | As strict. The administrator may accept more, but only after every replay, and a needless warning breaks `recovers`. Both new planted bugs were found. |
| `TestFailOver` expects a busy server to be waited out | The behaviour changed on purpose, and the test is as exact. It fails if the client never stays, always stays, or stays for a 503. No case now has a dead server after a busy one; by hand, that works. |
| The simulation takes no refusal to another coordinator | `TestPromises` checks 1,567 answers where it would have checked 1,581. It still allows a refusal one second for each coordinator, which is now slack. With one second in all, 112 fleets passed. |
| The benchmark's operators all begin at the first coordinator, and a refusal stays there | A changed workload, which is that of real clients. A refusal still counts as one. Figures with several coordinators from before and after it cannot be compared. |
| `TestABatchNamesOnlyWhatItsLinesCounted` expects the partial counters to be listed | Stricter. The old expectation was the defect. |
| The store's restores call `Vouch`, and `TestAnAcceptedLossForgivesNoLaterOne` makes a mark first | Their assertions are the same, and the case without a voucher is new. |
| The planted bug "keeps a branch's first report" has no kills | The faults were changed so that the bug shows, as journal 152 says. The judge is the same. |
| `TestQuestionsOnALargeViewTakeTurnsAndShareAJob` is gone | It went with the rule that it tested (`ffbca2d`). |
| The rest | New tests, new fields, and statements split in two. No limit or seed changed. |

One small defect is left. A client whose `Patience` is shorter than a busy server's `Retry-After` gives up without trying the next server. The default of 15 s is not affected.
