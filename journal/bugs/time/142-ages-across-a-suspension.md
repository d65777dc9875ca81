# Answers did not age while the host was suspended

**How it showed.** It was found by reading: after a suspension of hours, `max_age=1m` would serve an answer from before it, and a standing answer would seem seconds old.

**Cause.** Both went by Go's monotonic clock, which stops while the host is suspended.

**Fix.** A standing answer is dated by the uptime, which runs on. Before each question the coordinator compares the two clocks, and if the uptime has gained over 0.1 s, the scheduler lets no pass that has already started serve a later question.

A first fix cut `max_age` to the time since the suspension was noticed, or since the first question. But the scheduler read its clock a little later, so a good answer was now and then refused: the test failed 3 times in 144 on a busy core. It now passed 288 times there.

**Test.** `TestMaxAgeCountsTheTimeThatTheHostWasSuspended` and `TestAStandingAnswerAgesWhileTheHostIsSuspended`, in `internal/coordinator`. `TestASlowReadingOfTheUptimeIsNoSuspension` is beside them. They move the uptime; no real host was suspended.

**Cost.** After even a short suspension, each question is asked afresh once. Only Linux has such an uptime here, so other systems gain nothing.
