# Bug 1313: a first line with no host merges sites

**How it showed.** A log had `"$http_host" sn="$server_name"`, and its first request had no `Host`. All later sites of that server counted under its name, with no mark.

**Found by** a model fixing bug 1554.

**Cause.** A place that is empty before it has had the server's name passes for a header's, for good. So does an address straight after the agent.

**Fix.** Where nginx's settings are in sight, its `log_format` says which field is the host (`accesslog.TestNginxsSettingsShowTheHost`). Elsewhere a log of `X-Forwarded-Host` can have the same bytes. So while no place is known to be the host's, a line with another name than its server's is partly counted, and the cause asks for a label. Trusting such a place was tried in bug 1554, and undone: a client could then choose the site.

**Test.** `accesslog.TestAFirstLineWithNoHostMergesNoSites` and `TestANameThatIsPassedOverForTheServersIsDoubted`.

**Cost.** In a log with `sn=` and no host, away from the settings, a client can cause that mark by a domain name in a logged header. Its line keeps its key, and `--host` ends the marks.
