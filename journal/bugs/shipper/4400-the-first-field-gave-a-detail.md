# Bug 4400: the first likely field gave the origin, type, client and agent

**Found by** a model testing inputs, partly with a real Caddy.

**How it showed.** Exact answers had a request's `Origin` header or a collector's label as the origin server, a trusted proxy as the only client, a dead server credited with the replies of the next (`upstream=a, b`), and a type called `[]`.

**Cause.** `offer` kept the first field of a detail that was not empty. A wrapper's fields stayed while its line was read. An unquoted list ended at its first blank.

**Fix.** The names of details have tiers, as those of roles have. Two fields of one tier that differ give no detail, and lines wait for `--fields` if that is the rule and the space is counted. A name with other uses is not believed against its line. A wrapper gives only its time. Lists are read whole.

**Test.** `details_test.go` tries each pair of fields in both orders and four syntaxes.

**Cost.** See [decision 4410](../../decisions/shipper/4410-what-a-line-cannot-show.md).
