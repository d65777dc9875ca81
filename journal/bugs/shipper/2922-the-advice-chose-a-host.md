# Bug 2922: the advice chose a host, and Compose's tag hid one

**How it showed.** For HAProxy's common format, the printed `--log-format` had `$host` at the frontend's name. And `shop.example | ` before a combined line was passed over with no mark.

**Found by** [check 2820](../../checks/2820-testing-layouts-and-waits.md).

**Cause.** The advice took the first field that could be a host. Nothing looked at a prefix that ends in a bar.

**Fix.** The advice has `$host` only where one field alone has a domain name. Otherwise each candidate is `$host_or_other`, and a format that still has that is refused. `$other` in its place was not chosen, since the flag could then be pasted unread. A domain name in Compose's place is a doubt, as it was before JSON.

Syslog's tag is left alone, since honest ones such as `apache.access` look like domain names. It is in `TestLayoutsThatHaveHarmlessTwins` with the check's other forms, each beside a harmless format that leaves the same bytes.

**Tests.** `accesslog.TestTheAdviceDoesNotChooseAmongFieldsThatMayBeTheHost`, and `testdata/declared.txt`.
