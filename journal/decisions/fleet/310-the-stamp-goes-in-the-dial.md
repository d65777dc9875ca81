# 310: The stamp goes in the dial

**The problem.** A coordinator whose store has gone back may refuse the one branch that knows better: it is off the old roster, or its certificate is from a later authority. A refused branch therefore made a second handshake to show its stamp. That needed rules for when to show it again, a name for each process, a chain of up to 16 authorities, and room beside the share. Bugs 297, 504, 407 and 508 were each a case that those rules missed.

**Options.**

| Design | For | Against |
| --- | --- | --- |
| Showings, as at `bae4d86b` | | Four open bugs; up to 72% of a 128 Kb/s link. |
| Say hello after the handshake, before the refusal (not built) | Simple. | Fails whenever the handshake does: an expired certificate, or a rotation that either end has missed. |
| Put the stamp in the TLS hello | Nothing has been checked yet, so nothing can fail first. Every dial shows it, so there is no schedule. | It uses ALPN names for data. |

We chose the third. A stamp of 600 bytes fits in the padding of the hello's two packets, and a test holds it to that. It is encrypted under the fleet's secret, so a stranger cannot make a coordinator check a signature.

**Rotations.** A coordinator that has missed rotations must still open the seal. The authority now keeps its former keys, and the oldest endorses each coordinator's certificate: 64 bytes in place of a chain. The same keys sign shortcuts, so a branch that has missed 160 rotations renews and connects within 5 s at 128 Kb/s, where before it could not connect. The cost is that a stolen authority's file has the former keys too. Whoever trusts one of those also trusts its successors, and `--stolen` already voids them all. Keys from rotations before this change are gone, so both reach back only to the authority that was in force at the upgrade.

**A wrong guess.** We expected the share to hold once the showings were gone. It did not: with three refusing coordinators the way down carried 51 to 61%. The share counted only what dials send, and a refusal draws more. We tried three rules, each on the last:

| After a failed dial, rest while handshakes have drawn half of the allowance | Six coordinators |
| --- | --- |
| for at most 8 s | up to 56%, in most runs |
| for at most 16 s | 50 to 51%, in 4 runs of 80 |
| and count dials that are under way | within the share in 72 runs of 72 |

**A join that nobody witnessed.** Once the ledger stopped inferring a lost join from a certificate's date, a test showed that such a join could be lost unseen, with the revocation that it had made. So a join's grant now has the stamp, and the new branch is its own witness. A machine that joins again over its old folder shows that folder's stamp instead. It is then only refused, because another join is on record.
