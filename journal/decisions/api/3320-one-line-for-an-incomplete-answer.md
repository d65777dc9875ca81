# 3320. One line for an incomplete answer

## The problem

With 2,400 shops some are always off. In a trial with 1 of 100 away, four rows came with 105 words of caveats and two estimates, every panel of the console was amber, and `total` was empty in the CSV.
Users would seldom see EXACT, and learn to skip the warning.

## Options

| Option | Result |
| --- | --- |
| Call an answer exact above some coverage | No: it breaks the promise that exact means exact. |
| Drop the caveats, and print only the table | No: an incomplete answer must name who is missing, and give its bounds. |
| One line above, and nothing below | The default list has 100 rows, so the line scrolls away, and what is left looks exact. |
| **One line above, one sentence below, the rest behind `--details`** | Chosen. In the transcript `display/testdata/answered`, with 2 of 200 away, the caveats have 39 words, where the long form has 102. The console's banner has 16. |

What a person could mend stays in the short form: a gap, a full branch, the `--wait` that would do. So do the bounds, where they add something, and keys that the missing branches would bring in.
An unverified or empty answer has no short form, since nothing is proven to lead with. The estimate now has one digit: 17.62% claimed more than it knew.

## The fleet's `min-coverage`

It is one of the fleet's settings, an optional field of that record, so the store's format is unchanged.
An incomplete answer carries it. Asking `/v1/settings` instead would cost a second request, which fails while etcd is down.
It carries the setting and not a verdict, because a standing answer can become unverified after it was made.
It changes exit codes, so it is empty until an administrator sets it, and `--min-coverage 100%` overrides it.

## The CSV

Filling `total` would break programs that rely on its being empty. `answered_total` is empty in a row that is not proven, and a spreadsheet then sums it as 0 without a word.
`lower` has the missing branches at snapshots of different ages. So there is a new last column, `counted`, which is always filled.

## Seen in screenshots

A column that said "among answered" in every row, and a heading "Answered" over bytes, meant nothing to a newcomer. The first goes where the lead has said it. In the console the second is now the counter's name, unless bounds stand beside it.
