# Bug 2130: retries at a log's start moved the host

**How it showed.** With nginx's settings out of sight, a log began while an upstream was down. Half of 200 requests counted under no host or under `--host`, or all under the scheme, with no mark (`host-pushed-twice`).

**Found by** a model testing the fix of [2100](2100-a-second-upstream-hid-a-host-with-no-dot.md).

**Cause.** Lines voted for the place to which nginx's lists had pushed the host. That fix then added the lists again.

**Fix.** The places of the host and of headers are kept without what lists add. No list moves the host off a domain name.

**Test.** `accesslog.TestALogThatStartsWithRetriesKeepsItsHosts`. Of 240,000 random lines with many retries, 9,457 are read better than before both fixes, and 186 worse (1,617 before this one). With only domain names and spaces, none is worse. See [2132](2132-retries-move-the-host-in-a-format-with-commas.md) for the rest.

**Cost.** A pass over the fields after the size for each place that is noted, which was not timed.
