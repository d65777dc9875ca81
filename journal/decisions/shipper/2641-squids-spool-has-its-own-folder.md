# Squid's spool has its own folder

**The problem.** Squid opens its logs again at each rotation, as its own user, and crashes if it cannot ([946](../../bugs/shipper/946-squid-died-of-a-deleted-spool.md)). It may not write to `/var/spool/treetop`, where a link would have root's nginx write anywhere.

| Option | Result |
| --- | --- |
| A new path for the units and Squid alike | An upgrade restarts the shipper long before the set-up changes Squid's settings, so each unit would need two paths. Every script with the old path would break. |
| Only a link at the old path, which Squid opens | Deleting the link, the name that people know, still kills Squid. |
| **`squid.spool.d/squid.spool`, a link at the old path, and `spool.Locate`** | Chosen. Commands keep the old path. Squid's settings name the file, and earlier settings reach it by the link. |

The file moves by a hard link into a folder that is renamed into place, so it keeps its inode, and a running Squid and shipper notice nothing.
Nothing opens a symbolic link in that folder, or a hard link to another user's file.

Squid makes a spool with mode 0640, which the shipper may not write. A default ACL cannot widen the mode that a file is made with. So the keeper exits when it is refused, and its unit mends the mode as root.
Under systemd on Debian 12, `rm` and `squid -k rotate` at once left Squid serving and a gap. After `accept-loss` the counts were exact.
