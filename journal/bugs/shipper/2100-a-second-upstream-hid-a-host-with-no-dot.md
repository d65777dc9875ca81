# Bug 2100: a second upstream hid a host with no dot

**How it showed.** With nginx's settings out of sight, a line with two upstreams before the host `intranet` counted under `--host`, under an upstream's address, or under no host. It had no mark.

**Found by** a model testing the fix of [1711](1711-a-given-host-overruled-a-logged-one.md).

**Cause.** Such a host is known only by its place, and each further value in nginx's lists moves that.

**Fix.** The place is counted past the lists of addresses, statuses and times. A format may have commas between numbers too, so without a list of addresses a likely host in the usual place stays.

**Test.** `accesslog.TestASecondUpstreamChangesNoHost`.

**Cost.** One more pass over the fields before an unlabelled host, which was not timed.
