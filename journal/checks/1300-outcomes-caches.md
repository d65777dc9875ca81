# 1300: what became of the leads on caches

| Fault or lead | Outcome |
| --- | --- |
| An odd `Host` joins the path in Varnish's own log. | Fixed where the shipper reads Varnish's ring. Open without it: bug 949, where a mark was tried and undone. |
| Varnish's own log, or a spool without `vsl_mask=+Debug`, gives abandoned downloads whole. | Fixed: bug 1300. |
| An upgrade sets that parameter. | Fixed: bug 1101. |
| A bypass is taken out of the settings with no reload. | Fixed: bug 1301, and bug 1704 for a Squid of several processes. |
| Varnish moves to a spool during a miss or an ESI page. | Fixed: bug 1302. |
| A spool named twice, a server's namesake, and hidden or unreadable settings. | Fixed: bug 1303. |
| An abandoned ESI part. | Fixed: bug 1304. |
| A later bypass of files, a widened ACL, and a bypass beside a stopped keeper. | Fixed: bug 1307. |
| Squid dies of a missing spool. | Open: bug 946. The spool is now back at once, if the keeper is the package's or root's. |
| A fetch counts under the URL that `vcl_recv` has changed. | Fixed: bug 1305. That fix lost, doubled or misnamed some fetches, which bugs 1320 and 1714 mend. |
| A request that VCL restarts saves nothing. | Fixed: bug 1311, bug 1700 for a retried fetch, and bug 1713 after a timeout or a restart of the shipper. |
| A request with over 250 fetches at nginx saves nothing. | Fixed: bug 1311. |
| Squid fetches a whole object for several ranges. | Ruled out: `bytes_missed` is partly counted (`TestSquidDoubtsWhatItFetchedForSeveralRanges`). |
| nginx answers 416 on a miss, and hangs up on the origin. | Fixed: bug 1310. Nothing has the true figure, so it is marked as partly counted. |
| Varnish hangs up after a range of a private object. | Shown: it counted the 320 kB that it had read, of 1 MB that the origin had written. No cache knows what was on its way. No mark was tried. |
| A client leaves nginx during a slice. | Marked after a fetched slice. Open after cached ones alone: bug 1701. |
| That mark reaches requests with no slices, and empties the site's `$request_completion`. | Fixed: bug 1712. |
| `--host` overrules the host of a line with two upstreams. | Fixed: bug 1711. |
| A purge by an unknown method counts as a request. | Fixed in Varnish's spool: bug 1702. Other logs still go by a list of methods. |
| A user named `HIT` passes for a cache status, and a host in the user's place for a name. | A twin: `TestTheUsersPlaceHasTwins`. |
| An unlabelled machine's name passes for the host, and an unlabelled `localhost` does not. | Fixed where nginx's `log_format` is in sight. Open elsewhere: bug 1312. |
| A line of another format, or with two upstreams, gets a wrong host from nginx's `log_format`. | Fixed: bug 1710. |
| A short run of Varnish beside no logger. | A twin: `TestARunOfVarnishThatNobodySawLeavesNoTrace`. With no inotify, fixed: bug 1703. |
| Squid's line is cut before its request. | Ruled out for a full disk, by cutting real lines at each byte. Native lines gave a gap at every cut, and common or combined ones at a page's end. Elsewhere such a piece passes for a user's name, as at nginx. |
| `join --ship varnish` on Debian 13. | Fixed: bug 1306. There nginx and Squid counted too, and Varnish saved 2.4 MB of an abandoned 50. |
| A quoted cache status, a JSON field named for Varnish, a comment in Lua, and an old secret file that is linked in. | Fixed: bug 1308. |
| An odd `Host` joins the path in Varnish's JSON, or JSON that shows nothing of Varnish gives abandoned downloads whole. | Fixed: bug 1308, where the shipper sees `varnishncsa`. |
| A keeper restarts beside a bypass that was never loaded, or reads a list with no ports. | Fixed: bug 1308. |
| nginx's log with a status in lower case or in quotes passes for Varnish's, and is partly counted. | Fixed: bug 1314. Away from nginx's settings, lower case is a twin of Varnish's, and is marked. |
| An unquoted `}` inside a word, as in `return 200 a}b;`, hides a later bypass. | Fixed: bug 1309, with braces in Lua. |
| A host beside `sn=` is empty in a log's first line. | Fixed where `log_format` is in sight. Open elsewhere: bug 1313, where a fix was tried and undone. |
| Lines with an unlabelled origin beside `sn=` are refused. | Fixed where `log_format` is in sight: bug 1314. Elsewhere they are twins of a site's, and the refusal names `--host`. |
| The manual said that `--host` overrules an unlabelled host, and the help that it fills in a missing one. | The help is what `4b159d91` does, and the other would merge sites that count rightly. The manual now agrees. |
