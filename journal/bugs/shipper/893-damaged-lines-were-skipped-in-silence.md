# Bug 893: damaged lines were skipped in silence

**How it showed.** `spool-misfit-lines-vanish`, `torn-before-request` and `followed-log-power-cut` gave exact answers without hundreds of requests.

**Found by** a model testing logs.

**Cause.** A spool's line that did not fit passed for a power cut's remains. The parser trimmed zeros. A piece of a line and the next line read as one.

**Fix.** Misfit lines and zeros are bad lines, and so gaps. A follower reports a new boot after a stop that was not orderly. It also remembers where a file ended inside a line, and reports a whole line that starts there.

**Test.** Those in `ship/torn_test.go`.

**Cost, and what is left.** Zeros that start a file at the first run are taken for what `copytruncate` leaves. A piece that is written and followed while the shipper is stopped still passes for an odd user's name.
