# Bug 470: A visitor of Squid could still hide other people's requests

**How it showed.** Fifty requests for `/hot` were missing from an exact answer. Each came after a record of over 8 KB with spaces in it: a `Content-Type` with no-break spaces, or the name of a stranger with a wrong password.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** The fix of [bug 350](350-squid-joins-records.md) parted a line only if its first 8,191 bytes had at most ten fields. It took any more for the headers of `log_mime_hdrs`.

**Fix.** The parser knows those headers by the bracket after the peer and the type, which a user's name cannot have. It also parts a line whose headers are cut with no newline. Any line that may still hide a record is admitted, as in [bug 471](471-a-torn-squid-record.md). `Rules.Wary` keeps earlier batches as they were.

**Test.** `accesslog.TestSpacesInACutRecordDoNotHideTheNext`. Only the test has written such headers: Squid 5.7 kept the newline of those that it cut ([bug 485](485-a-record-forged-in-cut-headers.md)).

**Cost.** The outbox's rules have a new field. An earlier build ignores it, and would replay a batch with such a line in another form.
