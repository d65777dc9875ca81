# Answers did not age while the host was suspended

**How it showed.** It was found by reading: after a suspension of hours, `max_age=1m` would serve an answer from before it, and a standing answer would seem seconds old.

**Cause.** Both went by Go's monotonic clock, which stops while the host is suspended.

**Fix.** A standing answer is dated by the uptime, which runs on. Before each question the coordinator compares the two clocks, and cuts `max_age` to the time since it last found the uptime ahead by over 0.1 s.

**Test.** `TestMaxAgeCountsTheTimeThatTheHostWasSuspended` and `TestAStandingAnswerAgesWhileTheHostIsSuspended`, in `internal/coordinator`. They move the uptime; no real host was suspended.

**Cost.** After even a short suspension, each question is asked afresh once. Only Linux has such an uptime here, so other systems gain nothing.
