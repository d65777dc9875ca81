# Bug 4554: odd lines blocked a collector until a person gave a flag

**Found by** a model testing the fix of bug 4352.

**How it showed.** After 40 ordinary requests came 30 with a name in `X-Forwarded-For`, or with the machine's name for their host. The count stayed at 40, though 100 ordinary ones followed.

**Cause.** The body got 503, and the Collector retried it for ever. So the ordinary line that would have cleared it never came.

**Fix.** Once a log has settled, received lines that later ones could clear count at once: any number with the usual shape and a usual reading, 2 others, or 20 with no request. The state keeps their doubts, with none of their text (`accesslog/opendoubts.go`), and the same votes judge them as if they had waited. Until they are cleared the branch is `behind`. If a flag is given first, or the usual shape changes, their time is a gap.

| Option | Why not |
| --- | --- |
| Copy the lines to the outbox | That was bug 4352 |
| Hold them in memory | A restart would lose lines that were confirmed |
| Count them, and mark their keys as doubted | A visitor could leave answers incomplete for good |
| Count them, and forget the doubt | A format that puts the host in a header's place would be exact under wrong keys |

**Tests.** `TestOddLinesDoNotBlockASenderThatKeepsItsOrder`, `TestAMessageAloneInItsRequestBlocksNoSender`, `TestLinesOfANewLayoutStillWaitAtTheirSender`. The real Collector and nginx gave all 170, exactly, in both forms.

**Cost.** If a settled log really changes to an unclear format, the lines that counted before the flag keep their usual reading, under a gap. Those are at most 2 or 20, unless the new format has the old one's shape. Ordinary requests cost one more look at an empty map.
