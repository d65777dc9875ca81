# Breaking the proof on purpose

The old proof could be made to return true always, and no test failed. Its tests all went through the planner, and a good planner only
hands in evidence that is enough. So package `proof` is now tested by a planner that chooses at random, and both it and `report` are broken
in small ways to see that their *own* tests fail:

    go test ./internal/proof ./internal/report -run EachMutation -mutate -v

Each break is a line of the package's `testdata/mutations.tsv`. The run takes about a minute. The store and the marks had each their own
copy of the runner, and all four now share `internal/mutation`.

| Package | File | Breaks | Missed at first | Missed now |
| --- | --- | --- | --- | --- |
| proof | `bounds.go` | 15 | 0 | 0 |
| proof | `sum.go` | 17 | 1 | 0 |
| proof | `list.go` | 28 | 3 | 0 |
| proof | `verdict.go` | 43 | 2 | 0 |
| report | `reporter.go`, `pager.go`, `bases.go`, `rising.go` | 20 | 1 | 0 |
| report | `report.go`, `difference.go`, `names.go` | 27 | 1 | 0 |
| report | `request.go`, `entries.go` | 13 | 0 | 0 |

Two things make the twin test strong. Values are few and close, so bounds are often tight and ties are common. And a second test
requires bounds *equal* to the twin's, since a verdict that claims nothing is never wrong.

| Missed at first | What was done |
| --- | --- |
| one goroutine's bound on the low peaks stands for all | the highest peak is now in the last strip |
| a holder's floor stays in the upper bound; a later entry erases a key | both are only loose, never wrong: one direct test |
| the sparsest list sets the horizon's step | the sparse list in the test now lasts as long as the others |
| a verdict can be deepened | any top of an exact verdict must be exact |
| a rival that is widened by unfinished branches keeps its key | no test can catch it, since it is sound: the branch was removed from the code, and another break took its place |
| a new ceiling may leave the scale | another check had refused the same reply first |
| any item under a name's fingerprint matches the name | it needs two ids that share 24 bits, so they are made by hand |

## What the tests and a close reading found

None of these gave a wrong answer.

| Defect | Effect | Found by |
| --- | --- | --- |
| `x, list = list[i], slices.Delete(list, …)` reads `list[i]` after the deletion | a branch took the wrong base, and compared with the wrong watch or none | brute force; the second by looking for the same form |
| the coordinator carried a base by whole ids, and the branch by short names | an honest branch could be refused if a dropped and an added name started alike | reading |
| a list dropped the keyless subtotal of a named item | with thousands of items tied at τ, three rounds ended inexact with no branch missing | brute force |
| round 2 listed everything from a branch whose only report was garbled | that honest branch was lost | reading, then a test |
| a second try spent up to half of the quoted wait on a guess from the catalogue | the wait was not enough | the test of quoted waits, about once in 2,000 cases |
| a `List` took a pass after one over everything, and a page after its pass had ended | an item could be counted twice, though no planner did so | reading |

A wrong guess: that short names would fail mainly through strangers. The digest caught every stranger. The trouble was in what the two
ends did with names that were *not* strangers.

The longer run of the plans' tests is `go test ./internal/plan -run 'Queries|Quoted|TPUTAg' -rapid.checks 1500`.

## A second reading, after buckets, outlines and borrowed bases

Three sets of changes were made side by side, and were then read together against docs/proof.md. No wrong answer, false bound or wrongly
certain row was found. Of the 240 breaks, one had come to be missed: a large stranger that comes after its name. Its two ids are now made by hand.

What the reading did find is that one branch could have *the others* listed as `over_budget`. τ may rest on that branch's word alone,
and there were several ways to take the word back. Each row has a test that failed first.

| The branch | Effect | Now |
| --- | --- | --- |
| answers round 2 with empty leaders, and no report | 11 of 12 over budget, or no proof with nobody missing | refused |
| sends a report, and beside it leaders that say it has nothing | 11 of 12 over budget | refused |
| leads a view with 200 large items, and then has none | all over budget, in that question and every later one | it is listed alone, once; the next question starts from leaders |
| does the same in a survey, or in a view that lends its reports | the same, for each new view | the same |
| lists four tied items under each of its 3,000 survivors, whose keys were put off | a tie was dropped, so all had to list everything | ties with the k-th are kept |
| has the fastest link, and withholds its keys in a survey | the catalogue never got the popular keys | a third round asks other holders |
| is honest, but older than `wider_base` | refused for a malformed report | garbled, which costs a round |

A guess could instead be made proof against any one branch, by asking for leaders whenever one branch holds most of τ. That was not built: where one
branch truly leads, every question would pay for it. The rule that was chosen acts only after a value has fallen, so it costs nothing while counters rise.

The seeded rogues of package `coordinator` found none of these, since they change one field at a time, and these lies take two. `plan` now has a branch that keeps
several sets of books and mixes their replies. With the first row's check taken out, it fails within a few dozen cases. The seeded test did fail
for 6 of its first 40 seeds, by its own fault: it expected a branch with none of an item among the holders.

Two costs were mended. `Sum.Judge` searched every late branch's bounds for every row. With 500 late branches and 6,000 rows that took 3.2 s, and
one walk through each branch takes 0.19 s (`go test ./internal/proof -run - -bench Late -cpu 2`). `Guess.naming` copied all the names for each new one.
