# Bug 2823: a visitor named a field in JSON

**How it showed.** Caddy logs every request header, and Traefik can. Three requests with `H-Ost` stopped a shipper of Caddy's log for good. At Traefik, `Uri: /evil` counted under `/evil`, with no mark.

**Found by** a model, with both programs.

**Cause.** Names are compared without their punctuation, so `request_Uri` was `request_uri`.

**Fix.** Among a request's headers only `Host` itself has a role, and the others raise no doubt.

**Test.** `accesslog.TestAHeadersNameGivesItNoRole`.
