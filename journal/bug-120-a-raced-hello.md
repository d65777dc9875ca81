# Bug 120: a stranger who raced a hello could withhold calls (partly open)

**How it showed.** A stranger sent the coordinator a copy of a branch's hello first, and later passed on only short packets. Probes were answered, so the connection stayed with it ([journal 245](245-breaking-the-packed-reports.md)).

**Cause.** The branch took packets from anywhere, and the coordinator ignored the branch's own, which always came second.

**Fix.** A branch reports that it has been reached from an address that it did not dial. The coordinator then challenges the senders of late copies too. That challenge reaches the branch directly, and it ignores all other addresses for 6 s. The stranger's way goes unanswered, and the connection moves back.

**Still open.** A stranger who also forges the coordinator's address looks direct to the branch. A coordinator could move when only long packets are lost, but a stranger with many addresses would win the connection again.

**Test.** `TestAStrangerWhoRacesAHelloCannotWithholdCalls`. Its case that forges is marked.

**Cost.** One more number in a report. If a relay changes the address that it answers from, the branch is deaf for up to 6 s.

**It needs no forgery.** A stranger who wins the race with every hello, and passes nothing back, keeps the branch from connecting at all (the marked `TestAStrangerWhoRacesEveryHelloCannotKeepABranchOut`). QUIC answers a hello where it first came from, and anyone who sees a first packet has its keys (RFC 9000, section 21.2).
Answering every address would not help, since the stranger could as well send a different hello, or a close, under the same id. Only a handshake whose first packet is authenticated could mend that.
