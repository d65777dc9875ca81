# Packages

## Choices

| Question | Choice | Why |
| --- | --- | --- |
| How to build a .deb | nfpm, run by `make dist` at a fixed version | It needs no Debian tools, and makes both architectures on one machine. Its many dependencies stay out of `go.mod`. |
| One package or three | One | It is one binary, and no unit starts by itself. |
| The user and the folders | `sysusers.d` and `tmpfiles.d` | They also serve those who install by hand. |
| The version | A constant, and the commit that Go stamps | A plain `go build` gets it too, which linker flags would not give. A build sorts after earlier ones and before its release, as apt needs. |
| The notices | A script over `go list -deps` | It covers just what is linked, with the licences of subfolders, and fails if a module has none. |
| The container | The static binary on `scratch` | It is the same file as the package's, and there is no base image to keep patched. |

## Under a real systemd

We booted Debian 12 (systemd 252) under QEMU, installed the amd64 package with apt, and followed the guide: a coordinator, a branch, and Debian's nginx, Varnish and Squid with a shipper each.
Then came Debian's own log rotation, an upgrade in place, and a purge. Last, podman built the image and ran a coordinator from it. The arm64 package was built and not run.

The units ran as they were written, and the port got its whole buffer of 32 MB. One thing failed. **`varnishncsa` gives up if Varnish takes five seconds to start**, and Debian's unit
does not start it again. The shipper then follows an empty log, which looks just like a closed shop. Our drop-in now restarts it.

Then the whole recipe, on four such machines with one emulated core each: a coordinator with HTTPS and tokens, and three branches with one cache each, joined by one command.
**The first exact answer over all three came 57 s after the coordinator's `apt install` began.** A script typed the commands, and the caches were installed beforehand.
A shipper that was then stopped showed as `not_fed` within a minute, while the two idle shops raised nothing. With UDP dropped by nftables, `treetop doctor` said so.

A review had said that Debian lacks the group and the log file that the Varnish shipper names. Debian 12's `varnish` package has both: the group `varnish`, and
`/var/log/varnish/varnishncsa.log` once `varnishncsa` has started. Neither exists before the package is installed, so the guide now says to do that first.
