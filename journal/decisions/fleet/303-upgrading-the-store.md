# 303: Upgrading the store to format 2

**The problem.** Coordinators of `bae4d86b` change etcd without a head, and count on seats. A new one beside them must miss no change of theirs, and make none that they could miss.

**Options.** Stopping all coordinators together is simplest, but is an outage for those who run etcd in order to have none. Speaking the protocol of seats would keep the code that was to go.
We chose to freeze: while any old seat is held, etcd gets no head. A new coordinator reads all the records before each question, takes no change and leaves no stamp.
The transaction that writes the head replaces the seats with text that is not JSON, so no old build can start again.

The first stamp is a digest of the old state and not random. So a backup from just before the upgrade, or another coordinator's folder, arrives at the same one.

`--dead-coordinators` ends the seat of one that was killed for good. It is off because one that is only cut off looks the same.

**Tried with the real builds.** A lone `bae4d86b`, a lone `713b698`, and two of `bae4d86b` with etcd, of which one was killed and upgraded while the other revoked a certificate. Nothing was lost. Their stores are the fixtures in `internal/roster/testdata`.

**What is left.** Until it is upgraded, an old coordinator does not read the marks that a new one saves. It has its own, from its own polls.
