# Questions, answers and the console

| | Subject | Superseded |
| --- | --- | --- |
| [36](036-honest-commands.md) | Commands that claimed what they had not done. | |
| [50](050-failing-over.md) | When a client should give up on a coordinator. | |
| [51](051-showing-doubt.md) | Showing an answer that is not exact. | |
| [52](052-console.md) | A console with no build step. | |
| [105](105-what-a-branch-has-counted.md) | One record of what each branch has really counted, in place of three guesses. `last` under a wrong clock. | |
| [106](106-history-sources-and-standing-questions.md) | History, sources, standing questions and the overview, each made of the questions that there were. | |
| [109](109-what-the-overview-and-a-history-cost.md) | The overview's hit ratio, what a history costs, and what screenshots showed. | |
| [371](371-a-hit-ratio-from-one-answer.md) | The overview's hit ratio comes from one question at depth 1. | |
| [372](372-what-people-type-and-save.md) | Rosters from spreadsheets, labels in any case, unknown values, and many gaps at once. | |
| [373](373-going-back-to-the-first-coordinator.md) | Clients leave an unverified coordinator, and return when it is well. | |
| [421](421-reports-over-a-dead-machine.md) | Windows over a written-off loss, `--min-coverage` and `!=`. | |
| [500](500-traffic-is-a-lookup.md) | Each branch's sums, as a lookup of all keys. | |
| [501](501-counting-errors.md) | Errors as counters, and why they are not yet defaults. | [670](../store/670-sparse-counters.md) |
| [502](502-series-that-name-the-shop.md) | Series by branch, a file that may change, and tokens in labels. | |
| [680](680-ranking-by-path.md) | Ranking by path, as the sum of two tables. | |
| [681](681-comparing-and-rises.md) | An earlier window as another counter, and what can be proven of rises. | |
| [2740](2740-a-lookup-by-path.md) | A lookup by path | |
| [2742](2742-the-window-of-a-link.md) | The window of a link | |
| [3320](3320-one-line-for-an-incomplete-answer.md) | One line for an incomplete answer | |
| [3321](3321-closed-branches.md) | Closed branches | |
| [4020](4020-one-path-for-questions.md) | One path for every question |  |
| [4300](4300-one-type-of-figure.md) | One type of figure |  |
