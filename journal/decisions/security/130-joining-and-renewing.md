# Joining and renewing with nobody on site

Keys were made at headquarters and carried to 2,400 shops, and again every two years. Now a branch joins with an invitation and renews itself.
[Security](../../../docs/reference/security.md#joining-renewing-and-rotating) has the rules. The options below were weighed on paper, and only the chosen ones were built.

| Question | Chosen | Instead of | Because |
| --- | --- | --- | --- |
| Who signs? | an issuer in `coordinator.pem`, valid only for branches | the authority's key on the coordinators | a stolen coordinator could then name its own successor |
| | | no certificates, only a list of keys in etcd | a single coordinator that lost its folder would lose every branch |
| Over what? | a QUIC stream at the branches' UDP port | the coordinator's HTTPS port | shops would need a second hole in the firewall, to the port that people use |
| A new key at each renewal? | no | yes, with the newest on record | that needs a write for each renewal, so none while etcd is down; and a shop that is restored from an image would be locked out |
| How is an invitation used up? | by a key, saved before the first request | by a request | a lost reply would cost a visit to the shop |

Keeping the key has a price: expiry no longer shuts out a thief. It barely did, once a certificate must be renewable after weeks offline.
So revocation has to be reliable, and a thief must not escape it by renewing just before. The serial number that revocations name therefore
moves to the certificate's subject, where a renewal can keep it. Nothing that checks revocations had to change.

The coordinators' certificate is still renewed by hand. A key on a coordinator that could renew it could also outlive its revocation.

## Measured

Real coordinators on etcd, on a busy machine, with a harness that was not kept. Two to four runs of each join, and two of each crowd.

| | |
| --- | --- |
| one join over a round trip of 600 ms | 1.2 s, 20 KB |
| the same, losing 10% or 30% of packets each way | 1.2 to 1.4 s, or 3.3 to 4.9 s |
| 2,400 invitations, one after another | 9 to 10 s |
| 2,400 joins at once, on loopback from one address | the last after 5.4 and 7.8 s |

**A wrong first step** was to retry a failed renewal every 30 s. A fleet whose coordinators cannot sign yet would have spent 5 Kb/s of every link on that, for a year.
A branch whose certificate still works now waits up to an hour.

`go test ./internal/enrol` kills joins at every stage, and branches and coordinators as they renew certificates of four seconds.
On two overloaded cores it failed about one run in three, and the fault was the link's. A coordinator had replaced a branch's connection with its renewed one, and died before
the branch heard of the new. The branch took "replaced" to mean that another address led to the same coordinator, and never dialled that one again.
