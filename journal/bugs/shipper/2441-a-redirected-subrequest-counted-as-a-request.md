# Bug 2441: A redirected subrequest counted as a request

**How it showed.** A mirror's target had `access_log off`, but nginx handed it on to a location that logs. In a followed log, 20 requests were an exact 40 (`redirected-subrequests-count`).

**Found by** a model testing access logs and imports.

**Cause.** The fix of [2123](2123-subrequests-were-judged-in-the-wrong-block.md) looked for redirects only inside the target.

**Fix.** The whole server is also judged if it or the `http` block may redirect, if the URI ends in a slash, or if the target has an upstream, which may send `X-Accel-Redirect`.

**Test.** `setup.TestWhichLogsGetSubrequests`.

**Cost.** With `log_subrequest on`, most followed logs of a server with `auth_request` or `mirror` are a gap again, until their line ends in `if=$treetop_is_request` or the server turns that off.
