# Bug 1308: The mends misread quoted statuses and Lua

**How it showed.**

| Case | Cause | Fix |
| --- | --- | --- |
| With a quoted cache status, two URLs that Varnish had cut led as one exact key. | [1300](1300-varnishs-queued-bytes-passed-for-sent.md) took any such status for another cache's. | Only a labelled dash is. |
| nginx's JSON with a field `varnish_id` had its hits cut to 16 KiB. | The name passed for Varnish's. | A field of nginx's `upstream` outweighs it. |
| After `-- don't` in a Lua block, a bypass was unseen, or a gap never ended. | [1303](1303-the-keeper-misread-a-caches-settings.md) turned on a lexer for Lua that knows no comments. | It is off again. |
| An old file that only root may read was linked among the sites, and its bypass was unseen. | Only its contents' time counted. | So does that of its name. |
| In JSON or a pattern, an odd `Host` joined the path, and abandoned downloads counted whole. | Only the line's text showed Varnish. | So does a `varnishncsa` that is seen to write the log, and each format asks the ring. |
| A server that `571cdd18` had accepted became a gap. | Its entry has no port. | Such an entry excuses one server at any port. |
| A keeper that restarted beside a bypass which was never loaded kept its gap. | It had saved only the suspects. | It saves the sound workers too. |

**Found by** a model testing the fixes to shipping.

**Test.** Rows of `accesslog.TestAURLOfVarnishsLengthIsDoubtedUnlessAnotherCacheLoggedIt`, `TestALargeReplyInAnyLogOfVarnishsIsOnlyPartlyCounted`, `setup.TestBypasses` and `TestAFileThatCannotBeReadHidesNoBypass`. Also `accesslog.TestAnyFormatThatVarnishncsaWritesIsVarnishs`, `setup.TestAListWithNoPortsStillExcusesItsServer` and `TestABypassThatWasNeverLoadedEndsWithItsLine`.

**Cost, and what is left.** An nginx log with a status in lower case needs `--format nginx` for whole bytes. A new `include` of an old, unreadable file passes unseen.
