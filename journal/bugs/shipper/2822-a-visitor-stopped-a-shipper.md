# Bug 2822: a visitor stopped a shipper of a stock log

**How it showed.** 26 requests for whole URLs, and 3 more with the agent `HIT`, made a combined log wait for good. So did 12 MB of lines with the agent `evil.example`. Any flood that was most of the traffic held lines for twice its length.
The other way round, `"$http_host"` in a header's place was dropped with no mark while health checks were most lines.

**Found by** a model reading the rule of [2680](../../decisions/shipper/2680-a-layout-is-declared-or-recognised.md).

**Cause.** Lines were outvoted, and nothing asked what they prove. Only lines of the visitor's own shape could outvote its lines. A shipper judged only the first 12 MB that waited.

**Fix.** A served line shows that a place is a header's if it has a space or a slash there, or a dash in HTTP/1.1 or 2, which need a host. One such line clears a whole run of names in that place, in a log that had settled. Until one has come, a name there is marked. Beyond 12 MB, a second parser reads on until the run ends.

| Not chosen | Why |
| --- | --- |
| Never doubt a place that has been shown | No visitor could make a line wait. But a host that takes the place over would be dropped for ever, and not for 21 lines. |
| Mark a long run, and do not wait | A monitor that is alone at night would mark an honest log for good. |
| Let ordinary lines outvote any other outline | It would end a wait that an unquoted header causes, but also that of a second server's format. |

**What remains.** An unbroken run waits for the next ordinary line. In a log that starts with a flood, ordinary lines must still outnumber it.

**Tests.** `accesslog/headers_test.go`, `accesslog.TestLayoutsThatHaveHarmlessTwins`, and `ship.TestAVisitorsRunEndsThoughItIsMoreThanIsReadAtOnce`.
