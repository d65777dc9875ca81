# 831. A second newcomer, and a shorter manual

A model that had read no code ran the README's two recipes, the incident and the pre-warming from the manual of `89559bb0`, on other ports. It then followed a question and a batch through the code.
All recipes worked as written.

| Found | Mend |
| --- | --- |
| A branch that had counted nothing showed `unknown` counters, but 0% of its link | It has no share. |
| The demo printed nothing for over a minute, on a very busy machine | It says that it is starting. |
| The way of a question named no file at the branch, nor where replies are read or marks committed | It names each. |
| The census had given "ledger" a second meaning | Renamed. `proof.History` still means a branch's past, since saved records have that name. |

## What was cut

Upgrade steps now stand only in the changelog. Tables and lists that repeated a comment, the OpenAPI document or a metric's help gave way to a link.
Those were the judge's rules, the roster's status codes, how a `clock` event moves times, the bound on rises, the constants of the queue, and the checks at the border.

## What one branch can cost

These bounds lie in several packages, and no operator needs them. The manual has those on what a branch may send.

| | Limit |
| --- | --- |
| polls | one in 250 ms, whatever the replies |
| a coordinator's wait for arrivals | one name arrives once in 30 s |
| the pages of a list | 65,536 entries that cannot be settled yet, and one last page |
| the wait for it | an announced length counts up to the longest honest one. Lists that have all waited for its pages get their time again, once |
| its total | in estimates of growth and of the uncounted share, no more than the second largest; in choosing names, four times that |
| a proof that is over budget | if its threshold or its ceilings are out of line and the cause, it alone is listed |
| its kept reports | when memory is short, one that is over half of its view is coarsened before anything is evicted |
| newcomers | the newest 32 that no other branch has seen |
| the catalogue | the keys that it was asked for |
| the verdict that the coordinator's own line is in trouble | one link's voice for each connection, where it takes a third of all links and at least 32 |
