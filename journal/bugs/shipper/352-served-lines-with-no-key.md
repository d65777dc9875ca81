# Served lines that gave no key vanished unseen

**How it showed.** nginx was reloaded with `$host$request_uri` as its URL, or with a JSON field renamed. 500 requests were then missing from exact answers, with no sign.

**Found by** a check of the connectors against a real nginx.

**The cause.** A URL with no scheme and no first slash was ignored, like an error. A line of JSON with no URL passed for one of the server's own messages.

**The fix.** Both are bad lines. One is enough to make the counters partly counted if its status says that it was served, and 100 in a row if it has no status.
Errors, `OPTIONS *` and other schemes are still ignored, since any client can send those. No line stops the shipper.

**Test.** `TestAServedLineThatGivesNoKeyIsAdmitted`.

**The cost.** If Varnish serves a target such as `a/b`, and has the earlier format, the counters are partly counted. See [bug 410](410-one-odd-request.md).

**Tests that are gone.** Commit `540b1430` took out `TestAServedLineThatGivesNoKeyIsAdmitted`.
