# Bug 2123: subrequests were judged in the wrong block

**How it showed.** A followed log was a gap, though the target of its `auth_request` logged nothing. With `log_subrequest off` beside the `auth_request`, 20 requests were an exact 40 (`auth-subrequests-judged-in-wrong-block`).

**Found by** a model testing access logs and imports.

**Cause.** The fix of [bug 2101](2101-subrequests-counted-as-requests.md) judged the block that makes a subrequest. nginx logs by the block that serves it.

**Fix.** For `auth_request`, `mirror` and `add_*_body`, the locations that may match the URI are judged. For `ssi`, or a location that may redirect, the whole server is. The gap's reason now names the server.

**Test.** `setup.TestWhichLogsGetSubrequests`.

**Cost.** Where the target is in doubt, the gap may be needless.
