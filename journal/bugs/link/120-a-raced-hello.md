# Bug 120: a stranger who raced a hello could withhold calls (partly open)

**How it showed.** A stranger sees a branch's packets, and has a shorter way to the coordinator. It sent a copy of each hello first, and passed on nothing, or only short packets ([journal 245](../../checks/245-breaking-the-packed-reports.md)). The branch was kept out of answers.
It could also answer a hello itself, or carry it to another of the fleet's coordinators.

**Found by** a reader who wrote none of the code.

**Cause.** QUIC answers a hello where it first came from, and anyone who sees one has its keys (RFC 9000, section 21.2). A connection moved only if nothing at all was answered.

**Fix.**

- While dials fail, every third goes in envelopes that are sealed under the fleet's hash secret. A stranger can only copy those. The coordinator repeats its replies to every address that a copy comes from, so the branch's own gets them too.
- Every third failing renewal goes in envelopes too. The branch then keeps asking for the replies that it lacks.
- So does every third failing attempt of a refused branch to show its [stamp](../../../docs/internals/fleet-state.md#witnesses).
- A branch that joins lacks that secret. Every second round of its attempts goes in envelopes that are sealed under the hash of its invitation, which coordinators store. It gives up on "another fleet" only after such a round.
- A dial takes answers from any address, as some relays need. Once such a dial has failed, its envelopes are taken only from the address dialled. Doing that from the start made a branch behind such a relay wait up to 23 s for a coordinator, in place of 11 s.
- A stranger could carry the dials of a dead coordinator to a live one, where they pushed the direct connection into reserve: 102 of 200 calls failed. Now the direct one dials again at once, and the other address gets only strict envelopes, for a minute at first and an hour at most. At most 7 calls failed.
- A branch that gets no beat sends a packet, which lets the coordinator find it. If only a detour has answered, and the address that it dialled disowns the connection, it dials again.
- A branch that hears its coordinator directly ignores all other addresses for 6 s, so a stranger's way goes unanswered and the connection moves back.
- A stranger who forges the coordinator's address looks direct. So while two addresses send the branch's packets and have answered a challenge, both get everything.

**Test.** `TestAStrangerWhoRacesEveryHelloCannotKeepABranchOut`, `TestAStrangerWhoRacesAHelloCannotWithholdCalls`, those of `meddler_test.go` and `link/dial_relay_test.go`, `link/security_renewal_test.go`, and `enrol/envelopes_test.go`.

**What a stranger can still do.** It can always spoil two dials in three, break a connection for a few seconds now and then while another coordinator is down, and fill a slow link with rubbish, as anyone can who reaches it. It can keep a branch out in these ways:

| It needs | How | Why that is open |
| --- | --- | --- |
| to forge the coordinator's address, and several addresses of its own | It holds both of the addresses that the coordinator sends to. | Until one fails, its ways and the true one look the same to both ends. We tried drawing lots among them. Its short packets overtake the long ones, so the true address seemed to fail too. |
| to forge that address, and a second coordinator | It carries every dial to the other one. | All coordinators have one identity, and none knows at which address a branch dials it. So the branch gets the same packets as if the two had swapped addresses and the slower one were the stranger's, and no rule can choose rightly in both cases. We tried a branch that dials again when two handshakes answer one hello, and then takes the later. That passed this row's test. But a forger who sent its copy 700 ms late then kept the branch out, which it could not do before, and four cases of `TestAMeddlerCannotKeepABranchOut` failed. It was not kept. Staying connected to every coordinator that answers needs names for coordinators and a new handshake, and the same forger would still have the first row. |
| to forge either end's address | It hastens some packets, and the link seems slow. | An overtaken packet counts as lost. We tried holding a packet for up to 600 ms until those before it have come. Doing so always passed the test, but a small call that lost a packet took 1.25 s in place of under 0.8 s. Doing so only after a duplicate cut a reply from 40 s or more to 5 s at worst, which still fails, since the rate falls before the first duplicate comes. It would also let one duplicate slow every later loss, and a forger would still have the first row. Neither was kept. |
| the fleet's hash secret | It opens the envelopes, and they are then no better than plain dials. | A revoked branch keeps the secret, and no rotation changes it. A key for each branch would need a coordinator to know the branch, and one on an empty disk knows none. A branch cannot tell this stranger from an outage, so it would have to try such keys in every outage. Each try that is lost costs up to 13 s, and two in a row outlast the 25 s for which that coordinator waits for witnesses. Sealing to the coordinators' public key would avoid that, so we tried the best that it could do: a stranger who can make envelopes and open none. It began 70 handshakes of its own ahead of each copy, which took all 64 places for kept replies, and 60 dials in a row failed. Without those the third succeeded. So no way of sealing helps unless a coordinator can also tell the branches apart by their first packet. |

The marked `TestAForgerCannotKeepABranchOut` shows the first two. The others have `TestAForgerWhoHastensSomePacketsDoesNotSlowALink` and `TestAHolderOfTheSecretCannotKeepABranchOut`, marked too.

**Cost.** A coordinator may hold 64 more unproven handshakes, with up to 64 KB of replies each ([bug 556](556-a-long-chain-past-a-stranger.md)), and remembers 65,536 dials. Earlier builds ignore envelopes, so every third dial after an outage is lost on them.
Packets from a new address count only once it has answered a challenge. A stranger can make a coordinator send one branch's packets twice. If a relay changes the address that it answers from, the branch is deaf for up to 6 s.
A join loses 5 s on each coordinator in every second round if that one is of an earlier build, or does not know the invitation. So an invitation of another fleet is reported that much later.
A stranger can hold each plain attempt to join for 20 s, so a join past one may need a longer `--timeout`.
A connection whose relay only ever answers from another address can be ended by a forger.

**A later attempt,** at the third row. An end ignored a packet that skipped over two others, unless it had just ignored the one before. That passed the row's test.
But a forger who hastened packets in pairs made the same reply take 28 s, and six tests of honest links failed. It was not kept.

For the fourth row, coordinators could derive each branch's key from their own identity and a hint in the envelope, which needs nothing on their disks. That was not built: it puts one more secret at each branch, and leaves the other three rows.
