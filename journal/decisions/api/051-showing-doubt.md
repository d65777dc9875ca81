# Showing an answer that is not exact

With 1% of branches out, most answers are incomplete, and people stop reading a warning that is always there. So the
doubt has to be in the shape of the answer, and the sentence has to say whether it matters this time.

- **No column is called "total".** A table has AT LEAST and AT MOST instead, and the word INCOMPLETE at both ends, since a hundred
  rows scroll the top away and `head` cuts the bottom off.
- **CSV carries the status in every row.** A comment line breaks parsers, and a row gets pasted without its header. An
  incomplete answer with no items would be a bare header, just like an exact and empty one, so it gets one row of status alone.
- **Bounds round outwards.** 918,273 to 918,910 bytes prints as 918.2 kB to 919.0 kB. Rounding to the nearest would print a
  lower bound of 918.3 kB, which may be false. Four digits, because we aim for bounds 1% apart, and three would often hide that.
- **"Could the ranking change?" has five answers**: nothing bounds it; some rows are unsure; other keys may join; the keys are right
  but their order is not proven; or it is proven. Even the last holds only for the snapshots named, and says how old they are.

Two mistakes showed only on screen. The console's column for `certain` was headed "Place", which promises the rank, when
only membership is proven; it is now "In top 100". And `--watch` cut the table to fit the terminal, yet still ended with "No
other key has more than 3.731 GB", under a last visible row of 14.74 GB with 85 rows hidden. That line now goes when rows do.

## Keys are hostile

A branch refuses control characters, but a right-to-left override is not one, and `/invoices/<U+202E>fdp.exe` reads as a PDF.
One function spells out everything that does not show as itself, in the `\uXXXX` form that JSON also has. So JSON
stays lossless while being safe to print, and a table or CSV shows the escape. The key is a table's last column, where real
right-to-left text cannot reorder the figures.

The usual cure for spreadsheet formulas is an apostrophe before a cell that starts with `=`, `+`, `-` or `@`. Nearly every key
starts with `/`, so that looks unneeded. But where the comma is the decimal mark, spreadsheets split on semicolons, and
`/a;=cmd()` then starts a cell in mid-key. We put the apostrophe there too. We had no spreadsheet program to try this in.
The price is that CSV changes such keys; programs should read JSON.

## Days in odd time zones

Windows are widened to the fleet's hours, so that they hold all that was asked for. In India midnight falls on the half hour,
and widening both ends would count one hour in both yesterday and today. So a midnight always rounds down: today starts
at 23:30, and the answer says so.

We first rounded every end to an hour, and forgot that beyond 48 hours branches keep only daily marks. On a young lab fleet
`--since 60d` worked all the same, which hid it. An old end now moves to a midnight UTC.
