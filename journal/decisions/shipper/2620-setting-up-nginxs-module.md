# Setting up nginx's module, and deleting the watchers of settings

**Problem.** The keeper predicted loss by parsing nginx's and Squid's settings, in eight files of about 1,500 lines, with five extended attributes and four lists. Each round of testers found another form that it missed (2442, 2503), and the maps that it guarded changed what sites served (2222). The module ends those, but brings two risks: nginx does not start with a module of another version, or with a directive whose module is gone; and an nginx without the module reports nothing.

## Keeping nginx able to start

| Option | Result |
| --- | --- |
| Depend on `nginx-abi-*`, as Debian's modules do. | Not enough alone: dpkg does not check what depends on a package that it upgrades (read, not run). |
| `prerm` deletes our files and marks the spool off. | Not built. Each change of ABI would be a gap and need a second set-up, and `treetop_count off` in a site's file would still stop nginx. |
| `prerm` and `postinst` rename the files, as `dh_nginx` does. | Not built. nginx is configured, and restarts, before the module that depends on it, so it would serve a moment without it. |
| **The package owns every line that needs the module, and the site reaches them by globs. It also has `Conflicts` with any other version of nginx.** | Chosen. No script moves a file; `prerm` only refuses while a site's own file has a directive of the module's. The three files in `/etc/nginx` are no conffiles, which is against Debian's policy, and is the point: they come and go with the code. |

Run under systemd on Debian 12, with apt: from `e805e1da`'s package and maps to the module during 600 requests; a restart, a reload and a rotation; nginx `deb12u9` to `u12`; both packages to a next ABI (the same binaries, with other versions). Each stayed exact. `dpkg -i` of the next nginx alone was refused. With apt it removed the module, nginx went on, and the answer was incomplete. nginx also started after a purge of `treetop`.

The module's package goes in `dist/nginx`, so that `dist/*.deb` does not pull nginx onto a coordinator. It is made by `dpkg-deb`, since only a Debian machine can build it anyway.

## From the maps to the module

Two files named the spool, and the second used the first's `log_format`. To delete the second first loses requests at a reload in between. To replace the first first leaves an nginx that cannot start. So the first is replaced by the module's include and an empty format, the second is deleted, and then the format goes. Old workers write the old lines and new ones the new, to the same file.

A site's own `access_log` to the spool would double its requests, so the set-up refuses it. The two documented variables are defined only for a site that uses them.

## A worker without the module

Each worker locks a byte of the spool. The keeper lists workers in `/proc`, and records a loss for one of its own nginx that holds none.

- **Which nginx is ours** cannot be told from a worker that has nothing open. The set-up notes the file of settings in the spool, and for a spool made by hand the keeper learns it from the first workers with locks.
- **Workers from before the module** still write the old lines, and the keeper may not see their open files. The note has the tick up to which they started.
- **Reopening the logs drops the lock** for a moment. So a worker is judged once, at first sight, with 2 s of patience. Its settings never change.
- **A keeper that is down** vouches for nothing: with no lock of a worker's or of the keeper's, the shipper is not caught up. A gap there would make each boot one. The set-up and the module's package look once before they end such workers.

What is left is an nginx without the module that both starts and ends unseen. It leaves the bytes of one that was down.

**Cost.** Between the package's upgrade and the set-up, the old maps run with no watcher. The package and the doctor say to run it.
