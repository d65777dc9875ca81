# 680. A path is the sum of two tables

## The problem

In a staged incident one file of 300 MB lay under 150 signed URLs. No list showed it, no depth joined it, and `--suffix .ts` matched no key with a token.

## Options

Only the last was built. The costs of the others follow from their layouts.

| | Against |
| --- | --- |
| Every key is a group, as with a depth | About 48 bytes a key, or 240 MB at 5 million, even if none has a query |
| Only keys with a query are groups, and a bare key joins the group of its text | A slot would change its group when its path gains a first query, under tallies and heads that older snapshots still use |
| A pass over the sorted keys for each read, with no memory | A second or more for every familiar question, and far more with a tail |
| **Two tables, added up when they are read** | The histogram is only a guide, as with a tail |

The bare keys are one more kind of filter, and the others one more kind of tree. The tail serves both as it does those. They are added by the rule that adds memory and the tail: split the threshold, and look up the other part.

The choice travels as a flag in `Depth`. Some ten places test `Depth != 0` before they let a bound on a key stand for an item, and a field of its own would have failed open in each new one.
So a missing branch is bounded by sums, as for any group. That is loose unless it has reported on the very question.

## Cost

`BenchmarkPaths`: one branch of 5 million keys and 3,000 updates/s, of which two in five have a query. One sample each, on a busy host. Milliseconds, first and a second later:

| Paths with a query | 15,000 | 1 million | 15,000, 4 million keys in the tail | 1 million, likewise |
| --- | --- | --- | --- | --- |
| plain keys | 3; 0.4 | 3; 0.7 | 23; 2.7 | 90; 1.8 |
| by path | 569; 2.3 | 1,326; 20 | 1,159; 9.7 | 1,742; 21 |
| then in a window | 147; 9.5 | 288; 20 | 270; 5.8 | 272; 17 |
| then with a suffix | 317; 1.6 | 490; 19 | 1,536; 6.2 | 2,029; 14 |

The tree of whole paths is kept for an hour after its last question, even if it is overgrown. By its layout it takes up to about 75 MB.

## What went wrong

A tree takes adjacent keys that start with a group's text to be in that group. That holds for directories, but `/a?1` and `/ab?1` are two paths. The model test found it at once.

## Not done

A branch with over 1.3 million paths that have a query refuses, as it does so many groups, and a prefix gets round that. A first question reads the text of every key under its prefix, also in the tail; 100 million were not timed.
The oracle of the benchmarks knows no paths, since its keys have no queries. `lab check` does.
