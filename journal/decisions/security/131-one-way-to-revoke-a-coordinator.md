# Revoking a coordinator is rotating the authority

A stolen `coordinator.pem` or `authority.key` used to mean a new fleet, with empty data folders: a new authority came with a new id secret.

The usual answer is two mechanisms, a revocation list for the first and a rotation for the second. Each branch would store the list, fetch it regularly, and
refuse an older one. But all coordinators share one certificate, and whoever can sign a list can as well sign a new authority. So there is only the rotation.
The old authority signs the new one, coordinators show that in every handshake, and a branch that sees it renews and forgets the old one. Nobody polls, and
etcd plays no part. The id secret stays, so no folder changes.

The price is that every branch needs a new certificate and a new handshake. 2,400 renewals at once took 3.0 and 4.7 s on loopback, in two runs. Answers are incomplete
meanwhile, as when a coordinator restarts. Admitting both authorities for a while would avoid that, with one more phase for an operator to forget to end.

**What we nearly missed.** A coordinator can now sign for branches, so its thief can too, and would simply renew those forgeries under the new authority. After
`--stolen`, a key must be on record. That is not the rule for every rotation, because coordinators that had lost their store would then turn away the whole fleet.
The record covers the serial number too, or a thief could give a revoked key a fresh one.

Authorities of earlier releases were made with a path length of 0, which forbids both an issuer and a successor. The verifier ignores that limit on the one certificate that it
trusts anyway, so existing fleets need only a new `coordinator.pem`.
