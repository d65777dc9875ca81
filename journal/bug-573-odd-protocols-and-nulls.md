# Bug 573: An odd protocol became part of a key, and null counted as a value

**How it showed.** nginx serves a request with a space after its protocol, and Varnish one with `http/1.1`. The key was `shop.example/m%20HTTP/1.1`. In JSON, `"cache":null` counted as a miss, `"bytes":null` as 0, and `"status":"-"` as served.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** The pattern knew one spelling of the protocol. A null was read as an empty text, and a status that was no number was not looked at.

**Fix.** Both spellings are taken off the URL. A field that is null is not there, and a line whose status is a dash is not counted. `Rules.Careful` keeps earlier batches as they were.

**Test.** `ship.TestOddProtocolsAndValuesThatSayNothing`.

**Cost.** A log that writes null for a request with no cache status now has its hits and misses partly counted. Write a dash or an empty text.
