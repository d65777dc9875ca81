# Bug 101: a used invitation works again after a restore (open)

**How it shows.** The only coordinator's `fleet.db` is put back from between an invitation and its use. Until it expires, whoever has that invitation can join under the branch's name, and the first machine is not revoked.

**Cause.** Only the fleet's store knows that an invitation was used. The stamps of [bug 5](bug-05-coordinator-with-an-old-disk.md) do not cover it.

**What was considered.** With joins in the stamp, every restore of a fleet that uses invitations would stop all answers until a person acts, and the invitation would be open again after `accept-roster`. The first machine's certificate is no evidence: that of a machine which is being replaced may have been renewed since the invitation too.

**Test.** `enrol/join_witnessed_test.go`, marked as expected to fail.

**Meanwhile.** After a restore, run `treetop invite` again for each branch whose invitation is listed as open. That withdraws the old one.
