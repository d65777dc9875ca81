# Bug 573: An odd protocol became part of a key, and a dash passed for a status

**How it showed.** nginx serves a request with a space after its protocol, and Varnish one with `http/1.1`. The key was `shop.example/m%20HTTP/1.1`. In JSON, `"status":"-"` counted as served.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** The pattern knew one spelling of the protocol. A status that was no number was not looked at.

**Fix.** Both spellings are taken off the URL, and a line whose status is a dash is not counted. `Rules.Careful` keeps earlier batches as they were.

The tester also found that `"cache":null` counts as a miss and `"bytes":null` as 0, which the guide did not say. That is meant, and `TestFormats` demands it: a logger may write null for any empty variable.
It was tried to take null for a missing field. Any visitor who got a redirect could then have made the counters partly counted, so it was undone. The guide now says that null is an empty text.

**Test.** `ship.TestOddProtocolsAndADashForAStatus`.

**Cost.** An earlier build ignores `Rules.Careful`. If its shipper is put back on a newer outbox and replays a batch with an odd protocol, the batch is not the one that was lost, so the branch stays behind (`~reused`) until `treetop accept-loss`.

**Tests that are gone.** Commit `540b1430` took out `TestOddProtocolsAndADashForAStatus`.
