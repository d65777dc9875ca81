# A kept answer from an outage had the age 0

**How it showed.** No branch had answered a question. Long after they were back, `max_age` served that answer with `age_seconds` 0, and Prometheus saw it as new.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The age was that of the oldest snapshot of a branch that had answered, and there was none.

**Fix.** An answer is at least as old as the start of the pass that found it. The check against `max_age` goes by the same time.

**Test.** `TestAKeptAnswerFromAnOutageSaysHowOldItIs` and `TestAStandingAnswerFromAnOutageGrowsOlder`, in `internal/coordinator`.

**Cost.** None.
