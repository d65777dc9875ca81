# Bug 1554: a server's name merged its sites

**How it showed.** Two sites counted as one beside `sn="$server_name"`: in NGINX Amplify's format until the first name was asked for, and elsewhere after one health check by address. In JSON, `request.uri` lost the query beside it.

**Found by** a model testing logs with real caches.

**Cause.** One odd line marked the host's place as a header's for good, and the parser then fell back on the server's name in silence. `request.uri` was taken for `$request_uri`.

**Fix.** A place that has had the server's name stays the host's, and Amplify's is known. A name that may be a site's or an origin's is marked, not guessed. Only a field that is itself called `request_uri` is known to have its query.

**Test.** `TestAFieldThatOnlyLooksLikeAHostOrASideIsNone` and `TestNoHostOrRequestIsGuessed`. One row of the first asserted the guess, and is now `TestANameThatMayBeAnOriginsOrASitesIsNotGuessed`.

**Cost, and what is left.** A format with an unlabelled origin beside `sn=` needs `--host` or a label, but since [1314](1314-nginxs-status-in-lower-case-passes-for-varnishs.md) only where nginx's settings are out of sight. A host still passes for a header if it is empty, or an address straight after the agent, before it has had the server's name. Trusting such a place let a client choose the site by `X-Forwarded-Host`, and was undone.
