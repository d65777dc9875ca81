# Bug 4457: a proxy's repeats passed the share

**How it showed.** With Squid at the shop and 10% loss, the link carried 51.5 to 52.9% of its rate. It now carries 48.5%.

**Found by** a model testing links on the kernel's own networking.

**Cause.** The branch learns of TCP's repeats from its own socket, which ends at the proxy and loses nothing.

**Fix.** Nothing tells the branch of a proxy's repeats, so it pays for a sixth more than it sends through one. That covers 14% of loss.

**Test.** `link.TestAProxysRepeatsKeepToTheShare`.

**Cost, and what is left.** A shop with a proxy gets up to a seventh less of its share on the way up, even with no loss. A coordinator does not know of a proxy, so it cannot see the repeats of one at its own end of the link.
