# The proof, and missing branches

| | Subject | Superseded |
| --- | --- | --- |
| [05](005-familiar.md) | A familiar question takes one round: differences, and a proof made afresh. | |
| [07](007-no-skew.md) | Staying exact, in bounded memory, on data without skew. | |
| [110](110-the-proof-takes-nobodys-word.md) | The proof takes nobody's word, and what breaking the plan and the scheduler at random shows. | |
| [67](067-breaking-the-proof.md) | Breaking the proof and the reports in 163 small ways, and what their tests found. | |
| [78](078-bounding-a-missing-branch.md) | Bounding a missing branch under any prefix: outlines, and counting and weighing rivals. | |
| [175](175-the-newest-report.md) | A missing branch counts at its newest report on the same keys. The newest on any keys lost. | by [bug 43](../../bugs/scheduling/043-the-newest-snapshot.md) |
| [176](176-rows-in-doubt.md) | Why rows were in doubt: ceilings that could stand for many items, and outlines of half their size. | |
| [86](086-questions-that-do-not-fit.md) | Questions that do not fit their budget: opening the likeliest survivors, the wait that is quoted, and views that failed for good. | |
| [420](420-the-branches-that-answered.md) | An incomplete answer proves and lists the top k of the branches that answered. | |
| [430](430-pieces-of-a-history.md) | Bounding a missing branch in any window and for groups: recaps, roofs and outlines, in place of remnants. | |
| [691](691-why-rows-are-in-doubt.md) | Rows under narrow prefixes are in doubt because a missing branch is named at its newest report. Deeper outlines. | |
| [771](771-edges-after-a-late-request.md) | A record keeps the edges that a late request leaves in doubt. | |
| [720](720-what-a-poll-costs.md) | What a familiar question costs to read and sum: plain ceilings and tight loops, and why there is still no cache. | |
| [3041](3041-rough-values.md) | Only possible winners need exact values, and only heavy branches are told which those are. | |
| [3202](3202-other-counters-of-rough-names.md) | Other counters of rough names, and tests that reach them | |
| [3463](3463-roofs-by-earlier-totals.md) | A lead for more certain rows: roofs by a key's earlier total (not built) | by [3880](3880-tiers-of-a-roof.md) |
| [3880](3880-tiers-of-a-roof.md) | A roof has tiers, by what a key had in the step before, so more rows are certain. | |
| [3910](3910-peaks-beside-missing-branches.md) | A slow successor, and the peaks of missing branches | |
