# Bug 4403: a flag gave wrong counts

**Found by** models testing inputs and collectors.

**How it showed.** With a typo in `--fields`, another field took the role. `--pattern` matched a collector's record, so keys ended in `"}`. The `--log-format` that we printed for Istio had the size in the place of the flags.

**Cause.** A named field only outranked the others. The pattern ran before anything was unwrapped. The advice put each doubted role but the host in its likeliest place, and left out the details and a time in seconds.

**Fix.** Lines wait until one has had each named field. After that, a line that lacks one is marked (`named.go`). A prefix or a record is taken off before the pattern is tried, unless the pattern describes it, and a line that matches both ways with different counts is a gap. The advice has `$size_or_other` and the like for each open role, and such a format is refused.

**Test.** `named_test.go`, `pattern_test.go`, `advice_test.go`. Three layouts of `testdata/declared.txt` had passed because the guess was lucky. They now demand the refusal, and the same true counts once the field is chosen.
