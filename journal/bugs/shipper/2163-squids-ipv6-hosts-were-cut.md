# Bug 2163: Squid's IPv6 hosts were cut

**How it showed.** The host `[::1]:80` had keys such as `[:/x`. Addresses that differed only in their last group counted as one.

**Found by** a model testing the clients.

**Cause.** Squid 5.7 writes `http://%5B::1%5D/x` in the spool's format. With no `]` in sight, the last group was taken for a port.

**Fix.** A host that ends in `%5D` has no port.

**Test.** `accesslog.TestObjectKeys`.

**Cost, and what is left.** What was counted before stays under the cut keys.
