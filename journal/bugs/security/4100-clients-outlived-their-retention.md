# Bug 4100: clients' addresses outlived their retention

**Found by** models testing a branch, the guards and the record of clients' requests.

**How it showed.** An address stayed in answers and files:

- for up to a day more, if `personal` was over two days;
- for good, after a boot or a restore with no link;
- for a whole retention more, if its line was old when it came;
- in the timed backups, and in the outbox of a stopped shipper;
- at a shop that was off while the setting was taken away and given again.

**Cause.** Personal counts were deleted as a side effect of windows: at a baseline, by the time of arrival, and only by a clock that a coordinator had confirmed. A restored branch deleted nothing until it heard the settings. The outbox went by its files' times.

**Fix.** They have an expiry of their own: see [4106](../../decisions/security/4106-doubt-deletes-personal-counts.md).

**Test.** `TestAPlantedAddressIsInNoFileAndNoAnswerOnceItHasExpired` and the others of `store/personal_test.go`, `TestClientsLeaveAnOutboxByTheTimeOfTheirLines`, and `TestPersonalDataGoesFromABranchThatWasAway`.

**Cost.** A number for each slice, in format 11. Counts go up to an hour early, so `--last` as long as the retention is incomplete. A restore from a timed backup has no clients from before it.
