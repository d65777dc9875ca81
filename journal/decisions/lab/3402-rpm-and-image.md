# 3402. An RPM, and an image without an engine

**The problem.** `make dist` gave only Debian packages, and the image needed Podman or Docker to build.

| Option for the image | Outcome |
| --- | --- |
| keep the Containerfile | It needs an engine, so no test or release job here ever built it. Deleted. |
| `umoci` 0.6.0 by `go run` | Go refuses it, since its module has `replace` lines. |
| **`umoci` 0.4.7 by `go run`** | Chosen. It needs no root, and is the release that Debian has, which the test uses. |
| write the manifest in the script | Not tried: it would be our own copy of a format. |

The RPM comes from the same `nfpm.yaml` and the same scripts, which now take rpm's arguments as well as dpkg's.

**What was tried by hand.** `skopeo` reads the image and converts it to Docker's format. Unpacked, its program makes an authority in `/data` as user 65532. `rpm` installs the package under a folder, without its scripts, and the program runs.
No container engine and no Red Hat system has run either.

`join --ship` and `spool setup` know only Debian's layouts of the caches, so a shop on the RPM follows its cache's log.
