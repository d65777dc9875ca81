# Bug 1711: A given host overruled a logged one

**How it showed.** With `--host`, and nginx's settings out of sight, a line with two upstreams before its host counted under the given host, or under an upstream's address.

**Found by** a model testing the shipper.

**Cause.** With `--host`, an unlabelled name counted only in its usual place.

**Fix.** It also counts where a list has pushed it on from that place. Taking any line's only domain name was tried first, and gave a log with no host its origin's name.

**Test.** `accesslog.TestAGivenHostOnlyFillsInAMissingOne`.
