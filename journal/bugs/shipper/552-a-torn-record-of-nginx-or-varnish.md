# Bug 552: A torn record of nginx or Varnish hid the next

**How it showed.** `varnishncsa` was killed under load, or a full disk cut a write of nginx short. The next record went on in that line, and was missing from exact answers. The first had its cache status.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** [Bug 471](471-a-torn-squid-record.md) was mended only for Squid. The pattern took the second record for further fields of the first, and a line that starts with an error was passed over whole.

**Fix.** A line with a second time, request, status and size counts nothing, and makes the counters partly counted (`ship/torn.go`). A visitor cannot write that, since both servers escape quotation marks. `Rules.Careful` keeps earlier batches as they were.

A record that is torn before its request hides nothing: the second counts. That is not admitted, since a visitor can give a user's name that looks the same.

**Tests.** `accesslog.TestATornRecordOfNginxOrVarnishHidesNoOther` tears a record at each byte. `TestAVisitorCannotMakeARecordLookTorn`.

**Cost.** The first record of such a line is no longer counted. A format of your own that has a visitor's text without quotes, then another in quotes and two numbers, lets a visitor make the counters partly counted.
An earlier build ignores `Rules.Careful`. If its shipper is put back on a newer outbox and replays a batch with a line that the builds read differently, the batch is not the one that was lost, so the branch stays behind (`~reused`) until `treetop accept-loss`. A tester showed this with [an odd protocol](573-odd-protocols-and-dashes.md).
