# Bug 1710: A field of another format became the host

**How it showed.** An nginx log ended in `$host`. The operator made that `$scheme $host`, and for 5 s the keys were `http/a`, with no mark. So was all of a rotated log in the longer format. And a line with two upstreams lost a host such as `intranet`, or took the origin's name.

**Found by** a model testing the fix of [1314](1314-nginxs-status-in-lower-case-passes-for-varnishs.md), which caused both.

**Cause.** A variable could swallow spaces, so a format fitted lines with more fields. A line whose places were unsure fell to the guesser, which had learnt nothing, because it saw the other lines with labels.

**Fix.** The guesser reads every line as it is. The format then overrules it only if each variable has one field or one list, of its own kind. Labelling the fields and teaching the guesser afterwards was tried first: in 5,000 random logs some 80 lines differed from both the truth and the guess, as a hidden name made it take another. A second tester found the first rule too strict: it refused a list in quotes, `$server_name` before `$proxy_host`, and a header with spaces beside names in quotes.

**Test.** `accesslog.TestAFormatGivesTheTrueHostOrLeavesTheGuess`, over 2,000 random formats and their edits (of 100,000 run once, 2 failed: two quoted fields had changed places, and an unquoted header could have held the added one), and eight rows of `TestNginxsFormatSaysWhichNameIsTheHost`.

**Cost, and what is left.** A line with its format takes 4.3 µs, from 2.9 (`BenchmarkNginxFormat`). A line with spaces in an unquoted header, beside a name with no quotes or label, is guessed at. An old line that the present format could have written is read by that, as after `$host` and `$proxy_host` change places.
