# 713. A second reading of the tests that changed with format 8

Each test that was replaced, loosened, resized or deleted from `fa30eee2` on was read against the manual, by a model that had written none of the changes.
No change hides a wrong answer. Five tests are tightened, and three changes stay less strict than what they replace.

## Less strict, and now tightened

| Test | Was the old one wrong? | What was lost, and the mend |
| --- | --- | --- |
| The judge's rule for `widen`: an edge over 48 hours old may move by a day, not an hour | Yes. The manual keeps only midnights there. | Any move of under a day passed, even one across a midnight. An edge may now never pass one that is kept, at any age. |
| The judge on `compare` | It is new. | It took any old edge that a refusal named as an excuse, and set no limit on how early the earlier window starts. Both must now follow from the question. How late that window ends is still not limited. |
| `console.TestWorkingAnIncident` reads the start from the prefix's chart | No, the manual's recipe changed. | It was the only test of a key's chart by five minutes. It now reads both charts. |
| The transcript `planning`: a flood of 31, not 30 | No, one more question is admitted. | It ended with eight questions unanswered, where it had had six. It now runs until all are. The 23rd answer comes at 20.7 s, and came at 19.8. |
| `sim.TestAQuestionThatCannotEndInTimeIsSoonToldItsWait`: 30 s for two branches, not 5 | No. The test is new, and its limit was raised after it failed. | The aim was given up, as [641](../decisions/scheduling/641-suspects-and-hopeless-replies.md) says: two branches are told after 23 s. The manual promises no more. The limit is now 25 s. |

The tighter judge found nothing in one new run (6 branches, seed 274006163, 342 faults, 42 comparisons). In the saved record of seed 581147272, with 185 comparisons, it finds only the refused batches of [673](../bugs/store/673-an-inherited-counter.md).
The rule for edges has a test of its own. The two rules on `compare` have no planted lie.

## Less strict, and left so

| Test | Verdict |
| --- | --- |
| `link.TestTheShareHoldsOverAnyWindow`: 2 s, not 1.2, for a reply that is lost with its copy | The old test was right about a missing copy, which was mended in the link. It was wrong about two losses, for which the manual allows a round trip. Seed, load and the limits on the share are unchanged. With two coordinators, one loss on each connection can pass for such a pair. But the new `TestASmallReplyHasACopyBesideLargeOnes` holds 30 single losses to 1.2 s, and fails at 1.46 s with `leastCopies` at 0. Together they are stricter than the old test. Both passed 20 runs of 20. |
| `scripts/test-all` runs three more tests without the race detector | The old runs were slow, not wrong. Sizes and assertions are the same, but these three have no quick size, so they never meet the detector. Two are simulations. The third is `TestAFloodOfDistinctURLsDoesNotStopAllCounting`. |
| `store.checkGuides`, for tables by path only | A histogram of four parts may count a quarter of the items. It is only a guide, and other tables are held as before. It also lets the total by path rest on a sample **with no filter**. The manual said that only of filters, and now says it of paths. |

## As strict

| Test | Why |
| --- | --- |
| `schedule.TestEvenTheOldestJobKeepsWithinTheMemory`, half as large again | At the old size it fails only because nobody is missing: the question now fits. The limit and both assertions are the same. |
| `plan.TestAQueryThatIsOverBudgetLeavesItsWorkToTheNext`: 3 s, not 4 | At 4 s the first question is now exact. The second has less time than before. |
| `store.againstModel` (`fa30eee2`) goes on until keys have moved | The old one was wrong: a pinned snapshot may rightly hold up moves. The first 300 steps are the same, and a tail that never moves still fails. |
| `store.failEachOperation`, in eight strides | Every operation still fails once in each way, under one seed. |
| `plan.TestOneBranchCannotPutTheOthersOverBudget` | The liar must be well formed to reach the budget at all. |
| `report.TestASpoiltReplyIsNotBelieved`, `TestTheDigestIsAsDocumented`; `wire`'s squeezed keys and leaked slots | They follow new formats. Every old case keeps its error. Keys may now come back in any order. |
| The transcripts `port`, `admission`, `sharing` and `stragglers` | They show the new rules. No answer changes its status or rounds, and one refusal becomes an answer. A repeated view takes 0.48 s, not 0.36. |
| The judge's `memory`, and its list of rare promises | They excuse only new kinds of question, and a new promise that `TestJudge` covers. `compare` is not drawn with `--full` or `--forgetful`, so the check does not cover those together. |
| `accesslog.TestErrorsCountByClass` | A pattern with no status cannot be refused for default counters. It must mark both as unknown. |
| Four counters or six, in `store`, `branch`, `fleet` and `test/e2e` | The same assertions. The models now have one dense counter and one sparse. |
| `proof`'s twins, the lab's traffic, `TestFiltersAndGroupsAgainstAPlainSum` | They draw cells and paths too, so their seeds give other cases. |
| The rogue's choice of fields; the lab's hosts and ports; the oracle's shared replays; the console's Tab stops; the link's renamed internals | No assertion is weaker. |
| Mutation patterns | One is gone with its code: "a key that moves is met twice". The others keep their names. |
