# Bug 297: a coordinator that went back to before a rotation was shown no stamp

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** The only coordinator is backed up, with `fleet.db` and `coordinator.pem`. While its one branch is off, the authority is rotated and a second branch is added. The backup is put back, and the first branch returns.
Exact answers left out the second branch for good, though that dialled all the while. If any branch of the old roster had met the rotation, answers were incomplete instead, and did not list the added branch.

**Found by** the tester of the fix of [bug 345](../fleet/345-a-witness-after-a-rotation.md), with real processes, in 3 of 3 runs. That fix did not cause it.

**Cause.** The witness trusts only the new authority, so it ended the handshake itself. It could not show its stamp anyway: that needed the same handshake, and the coordinator could not open the seal of a later authority.

**Fix.** A branch that cannot verify a coordinator shows it the stamp all the same, followed by its own authority and the four before that (`Testimony` in `pki/seal.go`).
The coordinator follows those signatures from an authority that it knows, opens the seal, and treats the stamp as any other. So it stops answering only if it has lost a change, and not for the rotation alone.

- The seal counts as made under the known authority. Only that one's key can sign a successor, and that key could already make any seal. So a thief gains nothing, and `accept-roster` writes such a stamp off as before.
- The branch takes no stamp from this coordinator, and sends the stamp only in [envelopes](../../../docs/internals/link.md#packets), so that nobody without the fleet's hash secret reads it.

The first case now gets 503, which names the lost version. A rolling rotation with coordinators and branches of both builds made no coordinator outdated. This fix caused [bug 500](500-a-testimony-silenced-the-witness.md).

**Fix, for more rotations.** A branch now keeps 15 earlier authorities, and adds to them at each renewal. It shows more than four only if the certificate in the failed dial names an authority that needs them,
so a coordinator of an earlier build gets the request that it can read. A request may have 12 KB, and a stamp with its authorities 8 KB.

We first sent all 16 with every renewal and join. After six rotations a stranger who raced the packets then spoiled 50 renewals of 50, and before that none ([bug 556](../link/556-a-long-chain-past-a-stranger.md)). So a handshake still brings only five.

**Fix, for the relay.** If the testimony fails, the branch sends it once more, and takes envelopes from any address (`link.Testify`). It cannot begin so: a stranger then carried it to another coordinator, whose reply ended the attempt.

With real processes, exact answers went on for the 40 s that we watched after 16 rotations, behind such a relay, and with both. Each case now gets 503.

**Fix, for a join.** A branch that joined by an invitation had only those five. An applicant whose chain is short now says so in its request, and the grant brings the rest. So the handshake is no longer, and a branch of an earlier build gets a reply that it can read.
A branch that starts with a short chain, as after an upgrade, renews once for that, between one and two minutes later. With real processes, a witness that joined after 6 or 16 rotations now brings 503. So does one whose bundle had no earlier authority, after three. On `0b7d7d23` the case of 6 and that one gave exact answers without it.

**Tried: another type for the blocks after the fourth.** The first build that kept earlier authorities shows all that its bundle has, and reads no more than four. So we hid the others from it. These runs had real processes:

| Coordinator | Branch | Rotations missed | As it is | With the new type |
| --- | --- | --- | --- | --- |
| that build (`099a909b`) | that build | the last of 9 | exact, and wrong | 503 |
| this build | that build | 6 | 503 | exact, and wrong |
| this build | `0b7d7d23` | 6 | 503 | exact, and wrong |

That build shows one list to every coordinator, so no bundle serves both the first row and the second. Coordinators are upgraded first, so the last two rows matter more. It was not kept.

**Still open** in these cases.

- The backup is from before 17 or more rotations. The old coordinator trusts only its own authority, and each key signs only the next, so a proof has one signature for every rotation. Any larger limit would only move the number.
- Either end runs an earlier build. A bundle that such a build wrote or granted may have four earlier authorities or none, until the branch has renewed with both ends upgraded. With none it serves for one rotation.

**Test.** `e2e.TestAWitnessFromAfterARotationShowsThatTheRosterIsOld`, `pki.TestASealOpensAtACoordinatorThatHasMissedRotations`, `pki.TestOnlyAnAuthoritysKeyCanLeadToALaterSeal` and `enrol.TestACoordinatorThatIsNotTrustedReplacesNoStamp`.
`pki.TestATestimonyIsLongOnlyForACoordinatorThatNeedsIt`, and those of `link/testimony_test.go`.
`pki.TestASealOpensAtACoordinatorThatHasMissedSixRotations`, `link.TestAStrangerCannotSpoilEveryJoinOfAnOldFleet`, and those of `enrol/earlier_test.go`.
`pki.TestASealOpensAtACoordinatorThatHasMissedSeventeenRotations` and `TestASealOpensWithTheBundleOfAnEarlierBuild` are marked as open.

**Cost.** A branch's bundle gains up to 15 blocks `TREETOP EARLIER AUTHORITY`, which earlier builds pass over, and the handshake of an application has up to 1.6 KB more.
While a coordinator lacks the new `coordinator.pem`, each renewed branch makes one more handshake a minute with it, outside the share. At 128 Kb/s the busiest 20 s of the way up then rose from 17% to 32%.
A request gains the field `earlier`, and the grant that answers it up to 7 KB. The renewal after a start replaces a certificate that was issued by hand with one of 90 days, and is made after each start while the coordinators run an earlier build.
The longest testimony takes 9 KB. A branch of an earlier build that is given a bundle with over four such blocks shows them all, which only a coordinator of this build reads.
Behind such a relay each testimony comes 5 s late, after a handshake that fails, and one to a coordinator that has just gone takes 10 s to fail in place of 5.
Anyone who has the fleet's hash secret, such as a revoked branch or the thief of any old `.pem`, and can lead a branch that has met a rotation to dial them, now learns its name and its stamp: the roster's version, the number of revocations, some digests and a time.
A branch whose bundle lacks authorities, and whose identity cannot be written, logs an error after each start. It goes on serving.

**Tests that are gone.** Commit `0e3f6ea8` took out `TestACoordinatorThatIsNotTrustedReplacesNoStamp`, `TestASealOpensAtACoordinatorThatHasMissedRotations`, `TestASealOpensAtACoordinatorThatHasMissedSeventeenRotations`, `TestASealOpensAtACoordinatorThatHasMissedSixRotations`, `TestASealOpensWithTheBundleOfAnEarlierBuild`, `TestATestimonyIsLongOnlyForACoordinatorThatNeedsIt`, `enrol/earlier_test.go` and `link/testimony_test.go`.
