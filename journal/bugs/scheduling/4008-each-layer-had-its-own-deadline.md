# Bug 4008: each layer had a deadline of its own, or none

**Found by** a model testing standby coordinators, and one testing the limits.

**How it showed.** A takeover began a question's `wait` again: 115 s for `wait=60s`. A forwarded question hung for good once the path between coordinators dropped long packets, and the standby exported old rates meanwhile. A stop closed a question's connection after 10 s, with no reply.

**Cause.** The time spent came off only the rounds after the deadline. A forwarded request was watched only by the beats, which are short and have their own connection. Traffic was stale only if an asking had failed. The HTTP server cut off all requests alike.

**Fix.** A request has one deadline, and each asking gets what is left. The coordinator that works on a forwarded request sends "102 Processing" each second, and the other gives up after 5 s without a byte.
Traffic is stale after five turns, whatever the reason. A stop waits up to 70 s for questions, gives any that is left 503, and only then counts its 10 s.

**Test.** `TestTimeSpentElsewhereDoesNotPutOffAQuestionsEnd`, `TestAForwardedRequestWaitsForWorkAndNotForADeadConnection`, `TestTrafficIsNotExportedAfterFiveTurnsWhetherItsAskingFailsOrHangs`, and "stopping" in `TestEveryKindOfQuestionKeepsEveryRule`.

**Cost.** A stop can take 80 s. A question that would have been answered after its promised time gets 503 instead.
