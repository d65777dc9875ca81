# Bug 1711: A given host overruled a logged one

**How it showed.** With `--host`, and nginx's settings out of sight, a line with two upstreams before its host counted under the given host, or under an upstream's address.

**Found by** a model testing the shipper.

**Cause.** With `--host`, an unlabelled name counted only in its usual place.

**Fix.** A line's only domain name is read as it is without `--host`. Beside several, the given host still settles the doubt.

**Test.** `accesslog.TestAGivenHostOnlyFillsInAMissingOne`.
