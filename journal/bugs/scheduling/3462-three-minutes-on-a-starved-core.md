# Bug 3462: a cause of bug 222, which is still open

**How it showed.** At `b80f9220`, `go test -tags e2e ./internal/lab/sim -run 'TestPromises$' -fleets 1 -branches 200 -seed 140` had two questions of 182 and 184 s. No answer was wrong.
Later builds take another course with that seed and pass, but nothing has mended the cause.

**Cause.** That fleet has 66 links of 10 Mb/s, and one core on which a packet costs 76 times what it really does.

1. The core falls 20 to 30 s behind within seconds, by 20,000 packets with no calls among them. We take those for the links' tests.
2. Connections time out and are made again, and the same follows. That went on for all five minutes: 680 connections for 66 branches.
3. Each plan waits that long for the core, and only two are handed out at a time. No deadline ends the wait for one's turn, so the two questions spent 146 and 132 s between rounds.

**Tried.** Two places for small plans, beside the others, changed nothing: all the plans were small.

**What would mend it.** A link's test should not start while the coordinator's packets wait for a core. To plan every overdue job at once would only hide that, and could take more memory than there is.
