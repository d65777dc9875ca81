# Bug 975: a reply did not say that a change was not safe

**How it showed.** In `accept-loss-not-stored`, the command succeeded while etcd lacked the acceptance, and another coordinator ranked the lost key first. In `settings-never-unwitnessed`, no reply called for a backup.

**Found by** a model testing headquarters.

**Cause.** The results of the save and of the call for witnesses were dropped.

**Fix.** `accept-loss` gets 503, and says what has been done. Settings and withdrawn invitations say `unwitnessed`.

**Test.** `TestAnAcceptanceThatTheStoreLacksIsNoSuccess` and `TestEveryChangeThatNoBranchHasSeenSaysSo`.

**Cost, and what is left.** While etcd is down, `accept-loss` waits for one attempt to save.
