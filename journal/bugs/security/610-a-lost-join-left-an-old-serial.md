# Bug 610: after a lost join is written off, the list has an old serial number

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it shows.** b1 has joined twice. A lone coordinator gets the `fleet.db` from between, and a person runs `accept-roster`. `treetop invite` then shows b1's first serial number for good.
After a theft the guide's steps revoke that one, and the stolen machine, which has the second, is still counted.

**Found by** the tester of the fix of [bug 589](589-an-outdated-list-of-invitations.md), with real processes. Earlier builds have it too.

**Cause.** The list has the stored serial number, and nothing makes up for a join that was lost.

**Why it is open.** No fix was tried. The list could show the certificate that was last heard, but that may be a thief's or one that was issued by hand.
Or `revoke` could warn if the branch has been heard with another certificate. The guide now says to revoke the one in `GET /v1/branches` too, which is advice and no fix.

**Test.** `coordinator.TestALostJoinThatWasWrittenOffLeavesNoOldSerialNumberInTheList`, which is expected to fail.

**Tests that are gone.** `TestAMachineWhoseJoinWasWrittenOffIsRefused` has replaced `TestALostJoinThatWasWrittenOffLeavesNoOldSerialNumberInTheList`.
