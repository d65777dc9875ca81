# Signing in, and the audit log

**Sessions are signed cookies,** under a key derived from `coordinator.pem`. A table of sessions would have to be in etcd to outlast a restart or a failover, and
the console must work while etcd is down. The provider's ID token as the cookie would need no key, but passes 4 KB for someone in many groups, and often lasts five minutes.
The price is that one session cannot be ended before its eight hours. So a session can only ask.

**The provider in the test** is `oidc-provider`, which is certified, and installs from a lock file in seconds. A provider written in Go would have brought its
dependencies into a module of ours. Chromium goes through its real pages. It keeps to the standard in leaving the address and the groups out of the
ID token, so the coordinator also asks for the person's details. We have tried no commercial provider.

**The audit log is written where requests are authorized,** so a new route is covered without anyone remembering it. It leaves out the routes that consoles poll, and
holds strangers to one entry a second: otherwise anyone could fill the disk. A node that cannot write it goes on serving. Stopping would let a full disk take away every answer.
