# Bug 1802: joins and renewals were outside the share

**How it showed.** Three coordinators put every application off, as they do while etcd is down. On loopback, a join or an overdue renewal then sent 215 to 222 KB in 15 s. The slowest link allows 160 KB in 20.

**Found by** a model reading the promises, since the manual admitted it.

**Cause.** An application has a socket of its own, which nothing counted.

**Fix.** A renewal waits for room and is charged as a dial is. A join knows neither its link nor `--link-share`, and so keeps to half of the slowest link. Both now send about 100 KB.

**Test.** `enrol/share_test.go`.

**Cost.** A renewal on a full link can wait for room, as a dial does.
