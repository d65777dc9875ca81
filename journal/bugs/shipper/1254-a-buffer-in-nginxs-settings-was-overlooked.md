# Bug 1254: a buffer in nginx's settings was overlooked

**How it showed.** `relative-buffered-log`: with `access_log logs/access.log` and `flush=5m`, a window was exact and empty.

**Found by** a model testing logs.

**Cause.** Only absolute paths were compared, only Debian's file or an absolute `-c` was read, and one unreadable include hid all the rest.

**Fix.** Each running nginx's settings and logs are found from its `-p`, or else from its program's folder and the usual prefixes. Files that cannot be read are left out. A container's are read through its root in `/proc`, if the shipper may.

**Test.** `setup.TestABufferIsFoundFromNginxsPrefix`. It has no container.

**Cost, and what is left.** Settings that are wholly out of sight still show no buffer (1257).
