# 386. A newcomer reads the manual

A model that had written none of the code followed the manual of `76fc6922`, with two branches, a coordinator, nginx and etcd on loopback addresses. There was no load.

## What was run

| Recipe | Result |
| --- | --- |
| The README's two, an incident, a report, a standing question, `doctor` | As written. |
| A roster with semicolons in UTF-16, a join, a dead machine, a revocation, a stolen key, a fifth counter | Exact after each. |
| A branch restored beside its note, and without it | The shipper replayed all. Only the second needed `accept-loss`. |
| A truncated log, an import, a spool without the package | A gap until it was accepted; the line in its own day; each request once. |
| A coordinator restored from a current backup, and from an old one | Exact after 25 s; `outdated` until `accept-roster`. |
| To etcd, etcd down, and back to a lone coordinator | Exact; `unverified`; exact after `accept-roster`. |
| The changelog's steps 2 and 3, from `bae4d86b` | No request lost or doubled. The old build then refused the branch's folder. |
| `make dist` | The package has all of `docs`, and every link leads to a file in it. |

Scripts held the flags, files, metrics and tests that pages and comments name against the binary and the tree.
Not run: all that needs systemd, Varnish, Squid, sign-in, several coordinators, the container, and the full-size benchmarks. The changelog's claims about those are unchecked.

## Mended

- No page showed how a producer numbers a batch. A guess with headers was taken as anonymous, so a repeat counted again.
- The runbooks did not say how to restore a coordinator's backup, or what to do about a gap.
- A shipper needs its own `--counters` for a fifth counter.
- The examples in `--help` restored into the parent of the package's data folder.
- The changelog left out three names that are gone: `Treetop-Lacked-Keys`, its constant, and `Namesakes.Room`.
- The README gave one kind of hard traffic the waits of another.
- Comments in tests cited bugs by number.

## Left

- The command in [the proof](../../docs/internals/proof.md#how-this-is-tested) fails at once. `testkit/mutation/source.go` looks for packages beside its own folder, which has moved. With `../..` in both places it passes, with two mutants.
- The coordinator's 0.6 cores and 1.6 GB in [the sizing](../../docs/guide/install.md#sizing) are not in the results that it links to.
