# Holding the next release to this one

2,400 shops cannot be upgraded at once, so from 0.1.0 on a coordinator serves the branches of the release before it. The test of that must run on a checkout with no tags, and perhaps no history.

| Option | Why not |
| --- | --- |
| Build a named commit from git | Without history the test must skip or fail. A commit also cannot name itself, so the release would need a commit after it. |
| Freeze the protobuf descriptors | They show a changed field, but not a changed meaning, packed encoding, packet or handshake. |
| Freeze recorded bytes, and replay them | A handshake has new keys each time. A recording cannot answer a request that a new plan words differently. |
| Git where there is history, and bytes where there is none | Two tests, of which the weaker is the one that must hold. |
| Check in the released binary | Many times larger than the source, and for one platform. |
| **Check in the released source, and build it** | Chosen. It takes 780 KB for each release, and `make freeze` is one `git archive`. |

Exact answers alone prove too little, because a coordinator hides a report that it cannot read by asking again. And the plan may never choose some kind of read in a small fleet.
So one part of the test sends its own reads, allows no second try, and fails unless every field of the release's `ask.proto` has been used.

## Does it fail?

We planted each change in both ends at once, so that the new source agreed with itself.

| Change | Failed |
| --- | --- |
| the TLS protocol's name; the exporter's label; `OldestProtocol` raised | `reads`, `fleet` |
| the parity's matrix; the frame kinds of challenge and response; that of a grant | `reads` |
| the frame kind of a link's report | `fleet` |
| a constant of the report's digest; the escape of the pairs' code | `reads`, `fleet` |
| the order of an outline's numbers | `reads` |
| the number of the field `correction` | `fields` |
| a JSON name in the reply to an application | `fleet` |
| the store's checksum; the name of its baselines' files; the tag of the file `generation`; a JSON name in a stored mark | `fleet` |

The grant's survived at first, since no reply was long enough to need one. Now a list has a megabyte. Two changes rightly pass: raising only `NewestProtocol`, and another magic string in the store's files, which nothing compares.

## Not covered

A correction of a branch's clock and the bits for its troubles are held only by `fields`. The release's coordinator stores its marks in `fleet.db` here, and not in etcd, though the records are the same.
