# Bug 3502: a limit was missed unless the rush began with a period

**How it showed.** At 9,600 branches the scheduler was at work for 71% of 15 s. On real hosts work queued for the cores through 73% of them. `treetop_limited` stayed 0 in both, so the doctor would have said that all had sufficed.

**Found by** holding the counters of those runs against the gauge.

**Cause.** The periods of 15 s followed one another. A rush is about as long, and so nearly always spans two, and fills two thirds of neither.

**Fix.** A period ends every second.

**Test.** `engine.TestARushIsALimitWheneverItBegins`.
