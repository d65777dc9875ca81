# Bug 1313: a first line with no host merges sites (open)

**How it showed.** A log had `"$http_host" sn="$server_name"`, and its first request had no `Host`. All later sites of that server counted under its name, with no mark.

**Found by** a model fixing bug 1554.

**Cause.** A place that is empty before it has had the server's name passes for a header's, for good. So does an address straight after the agent.

**Fix.** Where nginx's settings are in sight, its `log_format` says which field is the host (`accesslog.TestNginxsSettingsShowTheHost`). Elsewhere there is none. Trusting such a place once it has the server's name was tried in bug 1554, and undone: a client could then choose the site by `X-Forwarded-Host`.

**Test.** `accesslog.TestAFirstLineWithNoHostMergesNoSites`, whose case `first` is expected to fail.
