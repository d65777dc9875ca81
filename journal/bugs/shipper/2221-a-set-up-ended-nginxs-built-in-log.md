# Bug 2221: A set-up ended nginx's built-in log

**How it showed.** With no `access_log` in nginx's settings, `/var/log/nginx/access.log` got no line after a set-up (`nginx-default-log-stops`).

**Found by** a model testing the connectors.

**Cause.** nginx writes its built-in log only for a server that inherits no other, and the spool is one.

**Fix.** If a server relies on that log, the set-up names it beside the spool, by the path in `nginx -V`. It gets no subrequests.

**Test.** `deploy.TestNginxKeepsItsBuiltInLog`.

**Cost.** If the `http` block later gets a log, both are written until the next set-up.
