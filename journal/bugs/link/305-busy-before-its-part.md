# Bug 305: connections that did not know their parts went beyond the share

**How it showed.** A branch with five coordinators started on a link of 128 Kb/s while all had questions for it. Its first 20 s took up to 52% of a way, with no crash.

**Found by** tracing what was left of [bug 122](122-quick-restarts.md), second by second.

**Cause.** Five handshakes fill such a link for seconds, so beats and reports are lost or late. Four things then went uncounted:

- A branch answered requests that had overtaken the first beat, and entered those bytes in no ledger.
- Until the first report, each coordinator sent as if it had the whole share.
- Only the first connection paid for the handshakes that came before the others.
- A handshake was taken to draw as many bytes as it sent. On a full link it drew nearly twice as many.

**Fix.** A connection that has no part yet sends four packets, and then only the tenth of the share that messages always get. The branch enters those bytes in its ledger when the beat comes.
It counts the bytes that handshakes really draw, and each new connection pays for those of the last 20 s.

**Test.** `TestAFirstStartWithFiveCoordinatorsKeepsToTheShare`.

**Cost.** On a new connection, calls beyond the first 5 KB wait for the first report, about one round trip. While a branch dials, rubbish that a stranger sends to that port counts against the way down.
