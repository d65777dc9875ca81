# Bug 4302: a report's objects hid a partly counted counter

**Found by** a model testing reports, and one trying the console.

**How it showed.** One shop logged no cache status. An object had 310 of its 620 kB, unmarked, as "the proven top": in the table, the CSV and the console. The CSV of `top --also` likewise gave bounds of 0 and 0 beside a written-off loss.

**Cause.** Each output had its own rule for marks.

**Fix.** All take their figures from one place (4300). A report names the shops that left a counter out.

**Test.** `TestANumberWithoutAMarkIsTheTruthInEveryOutput` and `TestAReportsObjectsLackWhatItsTotalLacks`.

**Cost.** Beside a loss or a partly counted counter, `treetop_standing_upper` is +Inf, and the upper bounds of `--also` and `--compare` in CSV are empty.
