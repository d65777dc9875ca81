# 409: An overtaken question

**The problem.** `unverified` is promised to mean that the coordinator is without its store. Two other things also caused it: the store was recovered during the question,
or a machine was revoked while it was being read. `lab check` [caught the first](../../checks/381-the-thirteenth-check.md#the-run-of-c85110e1) in two of four runs.
A client with one coordinator took such an answer as final, though asking again would have given an exact one.

| Option | Why, or why not |
| --- | --- |
| Excuse it in the judge | The outside checker did. But the user is left with an answer that claims nothing, from a sound fleet. |
| The coordinator asks again | The spent rounds cannot be taken back. The answer would take up to six round trips, or hide some, which was [bug 102](../../bugs/scheduling/102-a-question-that-started-again.md). It may also have no time left. |
| Ask again only if the rounds fit in three | A first round cannot tell how many will follow, so this needs the refusal too. |
| **503 with `Retry-After`** | Chosen. A question that ends a moment before the recovery gets 503 already. Clients ask again by themselves, and each answer's `rounds` is true. |

Both cases are now one error, `roster.ErrOvertaken`. That of a recovery says `outdated`, since the question's rules were, but gives no advice to run `accept-roster` again.
Neither judge needed a new allowance: each already allows that 503 to a question that began before the acceptance.
Reading a standing answer spends no round, so that does begin again.

**Cost.** Such a question takes `Retry-After`, which is 1 s, and a second asking, with its `wait` anew. A caller that does not retry gets a 503 where it got bounds.

**Test.** `TestAQuestionThatAcceptRosterOvertakesIsRefusedAndTheClientAsksAgain` got three unverified answers before the change.
Its first form held the questions with a stopped branch, and showed nothing: no question waits for a branch that is known to be down. It now cuts a link.
