# Starting points, and guessing the winners

| | Subject | Superseded |
| --- | --- | --- |
| [01](001-literature.md) | What is already known about exact top k, and how much of it we could read. | |
| [02](002-baseline.md) | The baseline: classic TPUT on 2,400 branches. | |
| [03](003-first-time.md) | The plan for a question that nobody has asked before. | by [08](008-the-catalogue.md) and [85](085-crowds-and-first-rounds.md) |
| [04](004-scouts.md) | Fast branches guess the winners, which saves a round. | by [179](179-no-scouts.md) |
| [08](008-the-catalogue.md) | A catalogue, short names and newcomers: what is learned serves every question. | |
| [85](085-crowds-and-first-rounds.md) | Crowds at the cut, borrowing from a wider view, and names by risk. Every kind of traffic, before and after. | its deadlines, by [140](../scheduling/140-one-queue-and-evidence.md) |
| [91](091-familiar-questions-that-miss.md) | Why familiar questions still missed: scouts, short names, and a branch that returns. Every kind of traffic against the targets. | its scouts, by [179](179-no-scouts.md) |
| [92](092-first-questions-while-branches-fail.md) | First-time questions while branches fail, and on the hardest traffic: timing the last branches, and opening candidates instead of naming them. | its deadlines, by [140](../scheduling/140-one-queue-and-evidence.md) |
| [107](107-filters-and-groups-at-the-coordinator.md) | Filters and groups at the coordinator: what such a question may borrow, and what it costs. | |
| [112](112-hard-traffic.md) | Hard traffic at 2,400 branches: what it must cost, the same time for every link, and targets that are still missed. | |
| [113](113-what-each-rule-of-the-plan-is-worth.md) | What each rule of the plan is worth. | its scouts, by [179](179-no-scouts.md) |
| [114](114-a-guess-that-names-no-winner.md) | A guess that names no winner, one that is too deep, a missing branch's closest report, and filters. | its choice of report, by [175](../proof/175-the-newest-report.md) |
| [177](177-bytes-on-the-slowest-links.md) | Shorter names, fewer ceilings, and a first survey that waits for the links' tests. | its names, by [480](480-short-names.md) |
| [178](178-what-hard-traffic-costs.md) | The arithmetic by which hard traffic misses its row, and two designs that did not mend it. | |
| [179](179-no-scouts.md) | Why fast branches no longer guess the winners for the rest. | |
| [480](480-short-names.md) | Names sized by each branch's items, and syndromes that locate the strangers. | |
| [481](481-sparing-the-slow-links.md) | Fewer leaders, ceilings and keys on slow links, one branch's leaders as the answer, and k = 10,000. | |
| [482](482-a-large-branch-on-a-slow-link.md) | The last round counts on the ceilings for τ, and small fleets send more than k leaders. | |
| [650](650-cells.md) | Low ceilings stand for cells of fingerprints, and why that gains only a fifth. | |
| [651](651-runners-up.md) | Runners-up, shorter and fewer keys, and what still fills a slow link in a rush. | |
| [660](660-a-census-of-rare-keys.md) | Hard traffic: filters against a census of the keys that few branches hold. | |
| [793](793-a-long-list-of-long-keys.md) | A flake that was no stall: packing keys by the byte, and sifting after every page. | |
| [730](730-what-a-first-question-costs.md) | A cheaper search and survey, fewer ceilings and leaders from a large fleet, and no guess beyond the catalogue's reach. | |
| [731](731-better-guesses.md) | Estimates by region, no names for sure losers, and what did not help the hard seed. | |
| [3060](3060-a-standing-lender.md) | A standing top 1,000 lends its names and values, and windows borrow names. | |
| [3061](3061-which-names-and-how-long.md) | Which candidates are named, shorter names, and fewer ceilings for a window. | |
| [3062](3062-lists-on-slow-links.md) | Slow links list all their items only if those are few. | |
| [3063](3063-the-catalogue-and-third-rounds.md) | Why first-time questions took another round, the first survey, and following another job. | |
| [3040](3040-bytes-as-multiples-of-a-size.md) | Bytes travel as multiples of an object's size. | |
| [3042](3042-predicted-increments.md) | Increments are predicted from the base, on slow links. | |
| [3240](3240-the-slowest-first-time-questions.md) | The slowest first-time questions, from a cold start | |
| [3161](3161-the-simulation-missed-two-stalls.md) | Two stalls that the simulation missed | |
| [3440](3440-what-fills-the-fullest-link.md) | What fills the fullest link | |
| [3441](3441-the-early-survey-again.md) | The early survey, again | |
| [3732](3732-ceilings-of-a-large-branch.md) | A large branch sends no more ceilings than a mean one | |
