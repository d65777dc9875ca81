# 794. A fresh clone

We cloned `09af222e` and followed only the README and the manual, on Debian 12, in namespaces with a network and mounts of their own. Nothing failed.

| Step | What we saw |
| --- | --- |
| `make demo` | An exact answer after 22 s on a busy machine. The three commands of the manual's incident found the shop, the object and the hour. |
| The console, in Chromium | Overview, Top keys and Fleet all filled, and no script logged an error. |
| The README's recipe, beside a real nginx | Four good requests were counted under their two keys. The console says which counters that log cannot give. |
| `go install ./cmd/treetop` | It works, and the version names the commit. No page mentioned it, and the README now does. |
| `make dist`, `apt install` and `apt purge` | Both packages were built. The one for amd64 made its user, and a purge kept the data. |
| [Installing](../../docs/guide/install.md): HTTPS, tokens, `invite`, `join --identity` and a producer | An exact answer, from a coordinator that ran as the package's user. |

Not tried: the units under a running systemd, which the machine lacks (`systemd-analyze verify` accepts the three that we gave it); the container; the package for arm64; and `go install` by the module's address.
