# Bug 2464: a dead group of upstreams moved the host

**How it showed.** nginx's settings were out of sight, and the host had no label. With all servers of an upstream down and a spare in `error_page`, nginx logged `origin.example : 127.0.0.1:80 502 : 200 shop.example`. 39 of 40 requests counted under `127.0.0.1`, in an exact answer.

**Found by** a model testing the logs.

**Cause.** Only addresses passed for the values of `$upstream_addr`, but with no live server nginx gives the group's name.

**Fix.** A domain name before ` : ` and an address is such a value too. One before a comma is not, since a format may have a comma after the host.

**Test.** `accesslog.TestADeadGroupOfUpstreamsChangesNoHost`. A real nginx also wrote 19 formats through such outages, in two orders. Of 76 counts in each order, 62 and 63 were right before, and 68 and 69 after. None got worse.

**Cost, and what is left.** One more comparison for each separator. The counts that were still not right all came with a warning.
